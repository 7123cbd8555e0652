// Package version5 translates between the messages of this binary and those of programs that support
// no cluster version above 5. No other package knows their formats.
//
// Such programs connect only until `primakv upgrade finalize`: the handshake refuses them afterward,
// and a node closes the connections that they still have. The package performs no I/O.
package version5
