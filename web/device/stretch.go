//go:build js

package main

import "syscall/js"

// stretch is devicedir.Stretch. If the browser fails at it, the worker is ended, so no key is ever made of a false result.
func stretch(passphrase, salt []byte, passes, kib uint32) []byte {
	if len(passphrase) == 0 { // which the browser's library refuses, and which protects no folder
		return nil
	}
	result := make(chan []byte, 1)
	tell := js.FuncOf(func(_ js.Value, args []js.Value) any { result <- toGo(args[0]); return nil })
	defer tell.Release()
	browser.Call("stretch", toJS(passphrase), toJS(salt), passes, kib, tell)
	return <-result
}
