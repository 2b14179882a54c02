package cli

import (
	"io"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"tideline.example/driftwood/internal/platform/logqueue"
)

// Stdout and Stderr are the program's outputs. Any goroutine may write to them, also while BecomeDaemon runs.
var Stdout, Stderr = &Stream{file: os.Stdout}, &Stream{file: os.Stderr}

// A Stream writes straight to its file, until BecomeDaemon gives it a queue.
type Stream struct {
	file  *os.File
	queue atomic.Pointer[logqueue.Writer]
}

func (o *Stream) Write(p []byte) (int, error) {
	if queue := o.queue.Load(); queue != nil {
		return queue.Write(p)
	}
	return o.file.Write(p)
}

// LogFormat says how a daemon logs. The zero value is text, without routine events.
type LogFormat struct {
	JSON  bool
	Level slog.Level
}

func (f LogFormat) logger(to io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.Level}
	if f.JSON {
		return slog.New(slog.NewJSONHandler(to, options))
	}
	return slog.New(slog.NewTextHandler(to, options))
}

// BecomeDaemon is for a command that serves until it is stopped, and returns its log. From then on no output can hold
// the program up or end it, whether its terminal is paused or its pipe's reader has stalled or gone.
func BecomeDaemon(format LogFormat) *slog.Logger {
	signal.Ignore(syscall.SIGPIPE)
	stderr := logqueue.NewWriter(os.Stderr, func(lines int) { format.logger(os.Stderr).Warn(logqueue.DroppedMessage, "lines", lines) })
	logger := format.logger(stderr)
	stdout := logqueue.NewWriter(after{stderr, os.Stdout}, func(lines int) {
		logger.Warn("standard output could not be written for a while, and lacks some lines", "lines", lines)
	})
	Stdout.queue.Store(stdout)
	Stderr.queue.Store(stderr)
	log.SetOutput(stderr) // where package net/http reports its callers' mistakes
	return logger
}

// flushTimeout is how long one output waits for the other, and the program for each at its end.
const flushTimeout = 2 * time.Second

// An after writes once another output has caught up, so that a terminal shows the two in order.
type after struct {
	first *logqueue.Writer
	to    io.Writer
}

func (a after) Write(p []byte) (int, error) {
	a.first.Flush(flushTimeout)
	return a.to.Write(p)
}

func flushOutputs() {
	for _, output := range []*Stream{Stdout, Stderr} {
		if queue := output.queue.Load(); queue != nil {
			queue.Flush(flushTimeout)
		}
	}
}
