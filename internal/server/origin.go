package server

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/primakv/primakv/internal/transport"
)

const (
	profilerPath      = "/debug/pprof"
	clusterStatusPath = "/status/cluster.json"
)

// originGuard refuses the requests that a browser sends for another site's page. Such a page could
// otherwise use a loopback listener, or the browser's client certificate.
type originGuard struct {
	protection http.CrossOriginProtection
	// hostNames holds the names that Host may have, besides IP addresses. It is nil if any is allowed.
	hostNames []string
	next      http.Handler
}

// newOriginGuard checks Host only on a plaintext loopback listener. TLS authenticates the name by
// itself, and the names of an --insecure listener are unknown.
func newOriginGuard(config Config, listenAddress net.Addr, next http.Handler) *originGuard {
	guard := &originGuard{next: next}
	if config.TLS == nil && listenAddress.(*net.TCPAddr).IP.IsLoopback() {
		guard.hostNames = []string{"localhost", getHostName(config.Listen), getHostName(config.Advertise)}
	}
	return guard
}

func getHostName(address string) string { return strings.ToLower((&url.URL{Host: address}).Hostname()) }

// ServeHTTP implements http.Handler.
func (g *originGuard) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := g.checkRequest(request); err != nil {
		http.Error(writer, err.Error(), http.StatusForbidden)
		return
	}
	g.next.ServeHTTP(writer, request)
}

func (g *originGuard) checkRequest(request *http.Request) error {
	// CrossOriginProtection allows every GET, but a GET can start a profile.
	asPost := *request
	asPost.Method = http.MethodPost
	if err := g.protection.Check(&asPost); err != nil {
		return fmt.Errorf("requests from another site's page are refused: %w", err)
	}
	if err := checkUnmarkedRequest(request); err != nil {
		return err
	}
	// A page cannot send the transport's Upgrade header, so clients may dial any name.
	if g.hostNames == nil || request.URL.Path == transport.Path {
		return nil
	}
	// After DNS rebinding, another site's page has the same origin, and only Host reveals it.
	name := getHostName(request.Host)
	if _, err := netip.ParseAddr(name); err != nil && !slices.Contains(g.hostNames, name) {
		return fmt.Errorf("host %q is refused to prevent DNS rebinding: use localhost, an IP address or the advertised name", request.Host)
	}
	return nil
}

// checkUnmarkedRequest refuses a browser's request that may stem from another site's page, although no header says so.
// Browsers send Sec-Fetch-Site only to HTTPS and loopback URLs, not to http://0.0.0.0 for example, and no Origin
// for an image. A page can suppress Referer, but cannot forge it, or User-Agent in such a request.
func checkUnmarkedRequest(request *http.Request) error {
	if request.Header.Get("Sec-Fetch-Site") != "" || !strings.HasPrefix(request.UserAgent(), "Mozilla/") {
		return nil
	}
	if net.ParseIP(getHostName(request.Host)).IsUnspecified() {
		return fmt.Errorf("host %q is refused for browsers, since any site's page can reach it: use localhost", request.Host)
	}
	switch referrer, err := url.Parse(request.Referer()); {
	case err == nil && referrer.Host == request.Host:
	case request.Referer() != "":
		return errors.New("requests from another site's page are refused")
	case strings.HasPrefix(request.URL.Path, profilerPath):
		return errors.New("a browser may open a profile at this address only through a link on the status page")
	case request.URL.Path == clusterStatusPath && !strings.Contains(request.UserAgent(), "PowerShell/"): // Its name starts with "Mozilla/" too.
		return errors.New("a browser may request the cluster status at this address only from the status page, with a Referer")
	}
	return nil
}
