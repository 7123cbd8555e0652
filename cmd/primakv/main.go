// Command primakv runs PrimaKV nodes and is the command-line client of a cluster.
//
// Results go to standard output and diagnostics to standard error. "primakv --help" lists the exit
// codes.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful stop. A second one ends the process at once.
	context.AfterFunc(ctx, stopSignals)

	root := newRootCommand()
	root.SetOut(interruptibleFile{ctx, os.Stdout})
	root.SetErr(interruptibleFile{ctx, os.Stderr})
	err := executeCommand(ctx, root)
	if err != nil {
		fmt.Fprintf(root.ErrOrStderr(), "primakv: %s\n", escapeControlCharacters(err.Error()))
	}
	if log, ok := root.ErrOrStderr().(*logWriter); ok {
		log.flush()
	}
	if err != nil {
		os.Exit(getExitCode(err))
	}
}
