package sim

import (
	"context"
	"log/slog"
	"reflect"
	"strings"

	"github.com/primakv/primakv/api/wire"
)

// Coverage counts events by name, which shows that runs reach the rare branches.
type Coverage map[string]int

func (c Coverage) countFrame(frame *wire.Frame) {
	for _, request := range frame.Requests {
		if request.Body != nil {
			c[reflect.TypeOf(request.Body).Elem().Name()]++
		}
	}
	for _, response := range frame.Responses {
		if response.Error != nil {
			c[wire.ErrorCode_name[int32(response.Error.Code)]]++
		}
	}
}

// logCounter is a node's slog.Handler. It counts each message and passes it to the run's log.
type logCounter struct {
	sim    *simulation
	prefix string
}

func (h logCounter) Enabled(context.Context, slog.Level) bool { return true }
func (h logCounter) WithGroup(string) slog.Handler            { return h }

func (h logCounter) WithAttrs(attributes []slog.Attr) slog.Handler {
	for _, attribute := range attributes {
		h.prefix += " " + attribute.String()
	}
	return h
}

func (h logCounter) Handle(_ context.Context, record slog.Record) error {
	if record.Level >= slog.LevelInfo {
		h.sim.coverage["log: "+record.Message]++
	}
	if h.sim.logOutput != nil {
		words := []string{h.prefix, record.Message}
		for attribute := range record.Attrs {
			words = append(words, attribute.String())
		}
		h.sim.logf("%s", strings.Join(words, " "))
	}
	return nil
}
