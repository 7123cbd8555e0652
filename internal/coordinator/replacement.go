package coordinator

import (
	"errors"
	"fmt"
)

// errClusterReplaced ends the retries and watches that outlast an outage, because this one cannot end.
var errClusterReplaced = errors.New("the client cannot reconnect, because its certificate has expired or its cluster has been replaced or upgraded beyond its version; open a new client")

// checkReplacement returns an error that matches errClusterReplaced and ErrUnavailable, or nil.
func (c *Coordinator) checkReplacement() error {
	if failure := c.router.CheckReplacement(); failure != nil {
		return fmt.Errorf("%w: %w: %s", ErrUnavailable, errClusterReplaced, failure.Message)
	}
	return nil
}
