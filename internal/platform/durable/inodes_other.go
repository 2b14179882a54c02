//go:build !unix

package durable

func countInodes(string) Inodes { return Inodes{} }
