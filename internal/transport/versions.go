package transport

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/primakv/primakv/internal/clusterversion"
)

// The Upgrade header of a request lists the versions that its sender accepts, as in "primakv/5, primakv/4". A response with
// status 101 names the highest common one, and one with status 426 lists those of the server.
const protocolPrefix = "primakv/"

// legacyRefusalPattern finds the version in the refusal of a server before clusterversion.Base, which has no Upgrade header.
var legacyRefusalPattern = regexp.MustCompile(`expected "(primakv/\d+)"`)

func formatProtocols(versions clusterversion.Range) string {
	protocols := fmt.Sprint(protocolPrefix, versions.Latest)
	for version := versions.Latest; version > versions.Oldest; version-- {
		protocols += fmt.Sprint(", ", protocolPrefix, version-1)
	}
	return protocols
}

func parseProtocols(protocols string) (versions clusterversion.Range, err error) {
	for protocol := range strings.SplitSeq(protocols, ",") {
		number, hasPrefix := strings.CutPrefix(strings.TrimSpace(protocol), protocolPrefix)
		parsed, err := strconv.ParseUint(number, 10, 32)
		if !hasPrefix || err != nil || parsed == 0 {
			return versions, fmt.Errorf("protocol is %q, expected %q", protocols, formatProtocols(clusterversion.Supported))
		}
		version := clusterversion.Version(parsed)
		versions = clusterversion.Range{Oldest: min(cmp.Or(versions.Oldest, version), version), Latest: max(versions.Latest, version)}
	}
	return versions, nil
}

// negotiateVersion takes the header of the peer's request or response.
func negotiateVersion(local clusterversion.Range, header http.Header) (clusterversion.Version, error) {
	peer, err := parseProtocols(header.Get("Upgrade"))
	if err != nil {
		return 0, err
	}
	version, ok := local.Negotiate(peer)
	if !ok {
		return 0, &clusterversion.MismatchError{Local: local, Peer: peer, PeerClusterID: header.Get(clusterIDHeader)}
	}
	return version, nil
}

// findVersionMismatch returns the *clusterversion.MismatchError behind a refused handshake with the body reason, or nil.
func findVersionMismatch(local clusterversion.Range, refusal *http.Response, reason []byte) *clusterversion.MismatchError {
	if refusal.StatusCode != http.StatusUpgradeRequired {
		return nil
	}
	if match := legacyRefusalPattern.FindSubmatch(reason); match != nil && refusal.Header.Get("Upgrade") == "" {
		refusal.Header.Set("Upgrade", string(match[1]))
	}
	_, err := negotiateVersion(local, refusal.Header)
	mismatch, _ := errors.AsType[*clusterversion.MismatchError](err)
	return mismatch
}

// orSupportedVersions returns getVersions, or a function that returns the binary's range if getVersions is nil.
func orSupportedVersions(getVersions func() clusterversion.Range) func() clusterversion.Range {
	if getVersions == nil {
		return func() clusterversion.Range { return clusterversion.Supported }
	}
	return getVersions
}

// recordDialResult takes the error of a connection attempt, or nil.
func (p *Pool) recordDialResult(address string, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if mismatch, ok := errors.AsType[*clusterversion.MismatchError](err); ok {
		p.mismatches[address] = mismatch
	} else {
		delete(p.mismatches, address)
	}
}

// GetVersionMismatch returns the error of the latest attempt to connect to address if that found no common version, and otherwise nil.
func (p *Pool) GetVersionMismatch(address string) *clusterversion.MismatchError {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.mismatches[address]
}

// CountOutdatedClients returns the number of connections from clients that lack the server's latest version, and the lowest
// of their remote addresses.
func (s *Server) CountOutdatedClients() (clientCount int, address string) {
	latest := s.config.GetVersions().Latest
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		if c.isClient && c.version < latest {
			clientCount++
			address = min(cmp.Or(address, c.remoteAddress), c.remoteAddress)
		}
	}
	return clientCount, address
}

// abortIfOutdated ends a connection whose version a finalization has excluded.
func (c *acceptedConnection) abortIfOutdated(accepted clusterversion.Range) {
	if c.version < accepted.Oldest {
		c.abort(fmt.Errorf("%w: the connection has version %d, but the cluster now needs %v", errProtocol, c.version, accepted))
	}
}
