//go:build !linux

package pebblekv

import "github.com/cockroachdb/pebble/v2/vfs"

func hasWriter(vfs.File) bool { return false }
