//go:build !linux

package main

import "errors"

func startBrowser(string) error { return errors.ErrUnsupported }
