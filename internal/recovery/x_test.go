package recovery

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

func TestX(t *testing.T) {
	f := strings.Split(os.Getenv("CASE"), "|")
	if len(f) < 3 {
		t.Skip()
	}
	b := f[1]
	s := time.Now()
	n, v := searchModel(strings.Fields(f[0]), modelBudget{b[0] - 48, b[1] - 48, b[2] - 48, b[3] - 48, b[4] - 48}, modelMutant(f[2]))
	fmt.Println(f, n, time.Since(s).Round(time.Second), v)
}
