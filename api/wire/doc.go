// Package wire holds the messages of the binary protocol and of the replicated state. The other Go
// files are generated from the .proto files by "buf generate" in the parent directory.
package wire
