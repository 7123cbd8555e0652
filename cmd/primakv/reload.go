package main

import (
	"log/slog"
	"net"

	"github.com/primakv/primakv/internal/security"
)

// reloadCertificate logs the result of a reload for the node that advertises address.
func reloadCertificate(reloader *security.Reloader, address string, logger *slog.Logger) {
	host, _, _ := net.SplitHostPort(address) // The server has already parsed address.
	certificate, err := reloader.Reload(host)
	if err != nil {
		logger.Error("cannot reload the TLS certificate; the previous one stays in use", "error", err)
		return
	}
	logger.Info("reloaded the TLS certificate", "expires_at", certificate.NotAfter)
}
