package main

import (
	"os"
	"regexp"
	"testing"
)

// A shell empties the file after ">" before the command can refuse to make a key twice.
func TestARepeatedStepOfTheRunbooksEmptiesNoFingerprint(t *testing.T) {
	runbooks, err := os.ReadFile("../../docs/runbooks.md")
	if err != nil {
		t.Fatal(err)
	}
	if steps := regexp.MustCompile(`.* > \w+\.fingerprint`).FindAll(runbooks, -1); steps != nil {
		t.Errorf("these would: %q", steps)
	}
}
