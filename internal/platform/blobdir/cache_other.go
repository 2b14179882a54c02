//go:build !linux

package blobdir

import "github.com/cockroachdb/pebble/v2/vfs"

func dropCache(vfs.File) {}
