// Package gateway holds the messages and the service of the gRPC and HTTP/JSON gateway. The other Go
// files are generated from gateway.proto by "buf generate" in the parent directory.
package gateway
