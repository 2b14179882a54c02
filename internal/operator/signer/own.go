package signer

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/durable"
)

// CheckNotOwn refuses a path for output that is, or would pass for, one of the files of a signer's
// folder: that of dir, which need not exist yet, or any other that holds a root key.
func CheckNotOwn(path, dir string) error {
	refusal := fmt.Errorf("%s is one of a signer's own files, so it is not overwritten: choose another name", path)
	own := []string{keyName, recordsName, proposalName, logName, sparesName, durable.LockFile}
	folder := resolve(dir)
	for at, depth := resolve(path), 0; depth < 2; at, depth = filepath.Dir(at), depth+1 {
		parent := filepath.Dir(at)
		isSigners := dir != "" && parent == folder || has(parent, keyName)
		if isSigners && slices.Contains(own, strings.ToLower(filepath.Base(at))) { // a stick ignores case
			return refusal
		}
	}
	return nil
}

// resolve follows the links in a path, as far as it exists.
func resolve(path string) string {
	for range maxLinks {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(target) {
			target = filepath.Join(resolveFolder(filepath.Dir(path)), target)
		}
		path = target
	}
	path = filepath.Clean(path)
	return filepath.Join(resolveFolder(filepath.Dir(path)), filepath.Base(path))
}

const maxLinks = 40

func resolveFolder(dir string) string {
	dir, _ = filepath.Abs(dir)
	if real, err := filepath.EvalSymlinks(dir); err == nil {
		return real
	}
	return dir
}
