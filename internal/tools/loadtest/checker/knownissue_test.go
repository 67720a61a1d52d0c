package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestKnownIssueRestoreAboveTwoSecondsIsNoViolation(t *testing.T) {
	b := newBuilder(t)
	b.killOwner()
	b.advance(3 * time.Second)
	b.resumeAll()
	assert.Empty(t, b.finishRun().Violations)
}
