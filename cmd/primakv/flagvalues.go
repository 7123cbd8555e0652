package main

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// positiveDuration is a pflag.Value that refuses zero and negative durations.
type positiveDuration time.Duration

func (positiveDuration) Type() string { return "duration" }

func (d positiveDuration) String() string { return time.Duration(d).String() }

func (d *positiveDuration) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 {
		return errors.New("expected a positive duration such as 500ms, 10s or 1h")
	}
	*d = positiveDuration(duration)
	return nil
}

// nonEmptyString is a pflag.Value that refuses "", which an unset shell variable expands to.
type nonEmptyString string

func (nonEmptyString) Type() string { return "string" }

func (s nonEmptyString) String() string { return string(s) }

func (s *nonEmptyString) Set(text string) error {
	if text == "" {
		return errors.New("expected a non-empty value")
	}
	*s = nonEmptyString(text)
	return nil
}

// addressList is a pflag.Value for comma-separated addresses, which may have white space around them.
// The first use of the flag replaces the default, and later ones append.
type addressList struct {
	target *[]string
	isSet  bool
}

func (*addressList) Type() string { return "addresses" }

func (l *addressList) String() string { return strings.Join(*l.target, ",") }

func (l *addressList) Set(text string) error {
	if !l.isSet {
		*l.target, l.isSet = nil, true
	}
	if text == "" {
		return nil
	}
	for address := range strings.SplitSeq(text, ",") {
		*l.target = append(*l.target, strings.TrimSpace(address))
	}
	return nil
}

// boundedCount is a pflag.Value that accepts the integers from 1 to maximum.
type boundedCount struct {
	target  *int
	maximum int
}

func (boundedCount) Type() string { return "number" }

func (c boundedCount) String() string { return strconv.Itoa(*c.target) }

func (c boundedCount) Set(text string) error {
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 || count > c.maximum {
		return fmt.Errorf("expected an integer from 1 to %d", c.maximum)
	}
	*c.target = count
	return nil
}

// byteSize is a number of bytes that a flag gives with a unit. It implements pflag.Value.
type byteSize int64

var byteUnits = map[string]float64{
	"": 1, "b": 1,
	"kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12,
	"kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
	"k": 1 << 10, "m": 1 << 20, "g": 1 << 30, "t": 1 << 40,
}

func (byteSize) Type() string { return "size" }

// String uses the largest binary unit that is exact.
func (s byteSize) String() string {
	count, unit := int64(s), "B"
	for _, larger := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if count == 0 || count%1024 != 0 {
			break
		}
		count, unit = count/1024, larger
	}
	return strconv.FormatInt(count, 10) + unit
}

func (s *byteSize) Set(text string) error {
	numberText := strings.TrimRightFunc(text, unicode.IsLetter)
	unit, known := byteUnits[strings.ToLower(text[len(numberText):])]
	number, err := strconv.ParseFloat(strings.TrimSpace(numberText), 64)
	if size := number * unit; known && err == nil && size >= 1 && size < math.MaxInt64 {
		*s = byteSize(size)
		return nil
	}
	return errors.New("expected a positive size such as 512MiB, 4GiB or 1.5GB")
}
