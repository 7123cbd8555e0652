// Package wire holds the messages of the binary protocol and of the replicated state. The protocol
// is private to the Go client and the nodes. The *.pb.go files are generated from the .proto files
// by "buf generate" in the module root.
package wire
