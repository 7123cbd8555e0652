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

	if err := executeCommand(ctx, newRootCommand()); err != nil {
		fmt.Fprintf(os.Stderr, "primakv: %s\n", escapeControlCharacters(err.Error()))
		os.Exit(getExitCode(err))
	}
}
