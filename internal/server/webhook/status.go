package webhook

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// statusError is a response whose status is not 2xx.
type statusError struct {
	status     int
	retryAfter time.Duration
}

func (e *statusError) Error() string {
	return fmt.Sprintf("receiver returned status %d", e.status)
}

// parseRetryAfter accepts seconds or a date (RFC 9110, section 10.2.3), and returns 0 for anything else.
func parseRetryAfter(value string) time.Duration {
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(value); err == nil {
		return max(time.Until(date), 0)
	}
	return 0
}

// GetRetryAfter returns the delay that the receiver asked for with err, an error of Send, or else 0.
func GetRetryAfter(err error) time.Duration {
	if response, isResponse := errors.AsType[*statusError](err); isResponse {
		return response.retryAfter
	}
	return 0
}

// IsRefusal reports whether err, an error of Send, is a 4xx response that the message's content may have caused.
func IsRefusal(err error) bool {
	response, isResponse := errors.AsType[*statusError](err)
	if !isResponse || response.retryAfter > 0 {
		return false
	}
	switch response.status {
	case http.StatusUnauthorized, http.StatusProxyAuthRequired, http.StatusRequestTimeout, http.StatusTooManyRequests:
		return false
	default:
		return response.status >= http.StatusBadRequest && response.status < http.StatusInternalServerError
	}
}
