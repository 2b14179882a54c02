// Package e2e tests Driftwood from outside: the shipped programs as real
// processes, what they link, the runbooks and the Debian package. The tests
// that start programs need Linux, where each relay can have a loopback address of its own.
package e2e
