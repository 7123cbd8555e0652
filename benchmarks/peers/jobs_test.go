package main

import (
	"strings"
	"testing"

	"github.com/primakv/primakv/benchmarks/peers/wholejob"
)

func parseJobFlags(arguments string) (*jobComparison, error) {
	c := &jobComparison{config: new(config)}
	return c, c.parseFlags(strings.Fields(arguments))
}

func TestJobFlagsRejectInvalidValues(t *testing.T) {
	for arguments, expected := range map[string]string{
		"-stores etcd": `"etcd", expected one of nats, primakv, rabbitmq, river`,
		"-modes zipf":  `"zipf", expected one of batch, latency, single`,
		"-rounds 0":    "-rounds 0",
		"-duration 0s": "-duration 0s",
		"-warmup -1s":  "-warmup -1s",
	} {
		if _, err := parseJobFlags(arguments); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected it to contain %q", arguments, err, expected)
		}
	}
}

func TestPlanAlternatesStores(t *testing.T) {
	c, err := parseJobFlags("-stores primakv,nats,river -modes batch -rounds 2")
	if err != nil {
		t.Fatal(err)
	}
	var storeNames []string
	for _, m := range c.planMeasurements() {
		storeNames = append(storeNames, m.Store)
	}
	if actual, expected := strings.Join(storeNames, " "), "primakv nats river nats river primakv"; actual != expected {
		t.Errorf("order is %q, expected %q", actual, expected)
	}
}

func TestReportEndsWithJSONAndHasNoFiguresForFailedRun(t *testing.T) {
	c, err := parseJobFlags("")
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	if err := c.writeReport(&output, []jobMeasurement{
		{Store: "nats", Mode: "batch", Round: 1, Result: &wholejob.Result{JobsPerSecond: 1234}},
		{Store: "primakv", Mode: "batch", Round: 1, Error: "lost job"},
	}); err != nil {
		t.Fatal(err)
	}
	if expected := "batch primakv 1 failed batch nats 1 1234 "; !strings.Contains(strings.Join(strings.Fields(output.String()), " "), expected) {
		t.Errorf("report lacks the cells %q:\n%s", expected, &output)
	}
	if expected := `{"store":"primakv","mode":"batch","round":1,"error":"lost job"}]}` + "\n"; !strings.HasSuffix(output.String(), expected) {
		t.Errorf("report does not end with %q:\n%s", expected, &output)
	}
}
