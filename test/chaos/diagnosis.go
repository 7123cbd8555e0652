package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv/internal/health"
	"github.com/primakv/primakv/internal/wire"
)

// requireDiagnosis returns a fault that, unless the run is quick, also requires the status, the status page and
// the metrics to name the victim and cause.
func requireDiagnosis(cause wire.DelayCause, fault nodeFault) nodeFault {
	return func(ctx context.Context, r *run, victim int) error {
		var group errgroup.Group
		if !r.IsQuick {
			group.Go(func() (err error) {
				defer r.raiseDuration("diagnosis_ms", readClock())
				for sleep(ctx, 250*time.Millisecond) == nil {
					if err = r.checkDiagnosis(victim, cause); err == nil {
						break
					}
				}
				return err
			})
		}
		return errors.Join(fault(ctx, r, victim), group.Wait())
	}
}

func (r *run) checkDiagnosis(victim int, cause wire.DelayCause) error {
	address, otherAddress, causeName := r.Endpoints[victim], r.Endpoints[(victim+1)%r.NodeCount], health.GetCauseName(cause)
	status, err := r.getStatus()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.Address == address && node.Health.GetCause() == cause }) {
		return fmt.Errorf("the status does not report node %s as slow with cause %s: %v", address, causeName, status.Nodes)
	}
	return errors.Join(
		checkResponseBody("http://"+otherAddress+"/status/cluster.json", fmt.Sprintf(`"address":%q[^}]*"slowCause":%q`, address, causeName)),
		checkResponseBody("http://"+address+"/metrics", fmt.Sprintf(`primakv_node_is_slow{cause=%q} 1`, causeName)),
	)
}

func checkResponseBody(url, pattern string) error {
	response, err := (&http.Client{Timeout: recoveryTimeout}).Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && !regexp.MustCompile(pattern).Match(body) {
		return fmt.Errorf("the response from %s does not match %s", url, pattern)
	}
	return err
}
