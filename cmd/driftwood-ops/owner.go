package main

import "tideline.example/driftwood/internal/platform/cli"

func (f dirFlag) Validate() error { return cli.CheckOwner(f.Dir) }
