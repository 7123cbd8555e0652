package server

import "golang.org/x/sys/unix"

// DefaultRuntimeDirectory is the usual value of Config.RuntimeDirectory.
const DefaultRuntimeDirectory = "/tmp"

func readBootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
