package transport

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// Path is where a node's HTTP listener serves the Server.
const Path = "/primakv/transport"

// SenderHeader contains PoolConfig.Name in the upgrade request. It is not authenticated.
const SenderHeader = "Primakv-Sender"

const (
	clusterIDHeader = "Primakv-Cluster-Id"
	// dialedAddressHeader contains the address that the connecting side has dialed, before any name lookup.
	dialedAddressHeader = "Primakv-Dialed-Address"
	// sharingHeader means that the connecting side also serves requests and Raft messages on the connection.
	sharingHeader = "Primakv-Sharing"

	handshakeTimeout = 5 * time.Second
	maxRefusalSize   = 1024
)

// requestUpgrade performs the connecting side's handshake and returns the peer's cluster ID. header
// includes NewUpgradeHeader.
func requestUpgrade(socket net.Conn, reader *bufio.Reader, address string, header http.Header) (string, error) {
	request, err := http.NewRequest(http.MethodGet, "http://"+address+Path, nil)
	if err != nil {
		return "", err
	}
	request.Header = header
	offered, err := parseProtocols(header.Get("Upgrade"))
	if err != nil {
		return "", err
	}
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return "", err
	}
	if err := request.Write(socket); err != nil {
		return "", err
	}
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // The connection owns the socket.
	if err != nil {
		return "", err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalSize)) // A partial reason is still useful.
		if mismatch := findVersionMismatch(offered, response, reason); mismatch != nil {
			return "", mismatch
		}
		if details, ok := bytes.CutPrefix(bytes.TrimSpace(reason), []byte(rpc.ErrClusterMismatch.Error())); ok {
			return "", fmt.Errorf("refused with HTTP status %s: %w%s", response.Status, rpc.ErrClusterMismatch, details)
		}
		return "", fmt.Errorf("refused with HTTP status %s: %s", response.Status, bytes.TrimSpace(reason))
	}
	if _, err := negotiateVersion(offered, response.Header); err != nil {
		return "", err
	}
	return response.Header.Get(clusterIDHeader), socket.SetDeadline(time.Time{})
}

// checkUpgrade returns the HTTP status and the reason with which request must be refused, if any.
func checkUpgrade(request *http.Request, clusterID string) (status int, err error) {
	if origin, ok := request.Header["Origin"]; ok {
		return http.StatusForbidden, fmt.Errorf("requests from web pages are refused (Origin %q)", origin)
	}
	if request.Method != http.MethodGet {
		return http.StatusMethodNotAllowed, fmt.Errorf("method is %s, expected GET", request.Method)
	}
	return http.StatusConflict, checkClusterID(clusterID, request.Header.Get(clusterIDHeader))
}

// acceptUpgrade completes the accepting side's handshake on a hijacked socket.
func acceptUpgrade(socket net.Conn, buffered *bufio.ReadWriter, clusterID string, version clusterversion.Version) error {
	if count := buffered.Reader.Buffered(); count > 0 {
		return fmt.Errorf("%w: received %d bytes before the end of the handshake", errProtocol, count)
	}
	response := http.Response{
		StatusCode: http.StatusSwitchingProtocols,
		ProtoMajor: 1,
		ProtoMinor: 1,
		Header:     newHandshakeHeader(clusterID, clusterversion.Range{Oldest: version, Latest: version}),
	}
	return errors.Join(response.Write(buffered), buffered.Flush(), socket.SetDeadline(time.Time{}))
}

// NewUpgradeHeader returns the header of a client's handshake. clusterID may be empty.
func NewUpgradeHeader(clusterID string) http.Header {
	return newHandshakeHeader(clusterID, clusterversion.Supported)
}

func newHandshakeHeader(clusterID string, versions clusterversion.Range) http.Header {
	return http.Header{"Connection": {"Upgrade"}, "Upgrade": {formatProtocols(versions)}, clusterIDHeader: {clusterID}}
}

// checkClusterID accepts an unknown ID on either side.
func checkClusterID(localID, peerID string) error {
	if localID != "" && peerID != "" && localID != peerID {
		return fmt.Errorf("%w: %s and %s are different clusters", rpc.ErrClusterMismatch, localID, peerID)
	}
	return nil
}

// guardClusterID returns handleFrame preceded by a check of peerID, for the case that either
// cluster ID becomes known only after the handshake.
func guardClusterID(getLocalID func() string, peerID string, handleFrame func(*wire.Frame) error) func(*wire.Frame) error {
	isChecked := peerID == ""
	return func(frame *wire.Frame) error {
		if frame.Sender != nil {
			peerID, isChecked = strings.Clone(frame.Sender.ClusterId), false // ClusterId aliases the frame.
		}
		if !isChecked {
			localID := getLocalID()
			if err := checkClusterID(localID, peerID); err != nil {
				return fmt.Errorf("%w: %w", errProtocol, err)
			}
			isChecked = localID != ""
		}
		return handleFrame(frame)
	}
}

// checkDialedAddress applies ServerConfig.CheckDialedAddress, unless the peer has named no address.
func (s *Server) checkDialedAddress(address string, isPeerInCluster bool) error {
	if address == "" || s.config.CheckDialedAddress == nil {
		return nil
	}
	return s.config.CheckDialedAddress(address, isPeerInCluster)
}

// guardDialedAddress returns c.handleFrame preceded by a check of c.dialedAddress, whose result depends on
// what either side learns after the handshake.
func (c *acceptedConnection) guardDialedAddress() func(*wire.Frame) error {
	isPeerInCluster := c.peerID != ""
	return func(frame *wire.Frame) error {
		isPeerInCluster = isPeerInCluster || frame.Sender != nil
		if err := c.server.checkDialedAddress(c.dialedAddress, isPeerInCluster); err != nil {
			return fmt.Errorf("%w: %w", errProtocol, err)
		}
		return c.handleFrame(frame)
	}
}

// orUnknownClusterID returns getID, or a function that returns "" if getID is nil.
func orUnknownClusterID(getID func() string) func() string {
	if getID == nil {
		return func() string { return "" }
	}
	return getID
}
