package main

import (
	"errors"
	"strconv"
	"strings"
	"time"
)

// earliestUnixSeconds, in 2017, precedes every backup. A thousand times that is far in the future, and so means milliseconds.
const earliestUnixSeconds = 1_500_000_000

// untilFlag is the pflag.Value of --until. It is zero unless the flag is set.
type untilFlag struct{ time.Time }

func (*untilFlag) Type() string { return "time" }

func (f *untilFlag) String() string {
	if f.IsZero() {
		return ""
	}
	return f.Format(time.RFC3339Nano)
}

func (f *untilFlag) Set(text string) (err error) {
	if f.Time, err = parseTime(strings.TrimSpace(text), time.Now()); err == nil && f.IsZero() {
		return errInvalidTime
	}
	return err
}

var errInvalidTime = errors.New("expected a time with its zone, such as 2027-01-10T09:30:00Z, a Unix time in seconds or milliseconds, or an age such as 15m")

// parseTime refuses a time without a zone, because a wrong guess would restore a state from hours away.
func parseTime(text string, now time.Time) (time.Time, error) {
	for _, date := range []string{"2006-01-02T", "2006-01-02 "} {
		for _, clock := range []string{"15:04:05", "15:04"} {
			for _, zone := range []string{"Z07:00", "Z0700", " Z07:00", " Z0700", " UTC"} {
				if instant, err := time.Parse(date+clock+zone, strings.ToUpper(text)); err == nil {
					return instant, nil
				}
			}
		}
	}
	number, numberErr := strconv.ParseFloat(text, 64)
	switch age, ageErr := time.ParseDuration(text); {
	case numberErr == nil && number >= earliestUnixSeconds && number < 10*earliestUnixSeconds:
		return time.UnixMicro(int64(number * 1e6)), nil
	case numberErr == nil && number >= 1000*earliestUnixSeconds && number < 10_000*earliestUnixSeconds:
		return time.UnixMilli(int64(number)), nil
	case numberErr != nil && ageErr == nil:
		return now.Add(-age.Abs()), nil
	}
	return time.Time{}, errInvalidTime
}
