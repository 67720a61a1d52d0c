package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func assertFailedChecks(t *testing.T, nodeCount int, faultName string, duration time.Duration, expected ...string) {
	config := peakConfig
	config.nodeCount, config.roomScale = nodeCount, smallRoomScale
	run := getRun(t, config, faultName, duration)
	assert.Subset(t, listFailedChecks(run.checks), expected, run.tables)
	assert.NotContains(t, listFailedChecks(run.checks), "sessions ended", run.tables)
}

func TestKnownIssueReturnAtTheEndOfTheResumeWindowFloodsTheNodes(t *testing.T) {
	assertFailedChecks(t, smallNodeCount, "client-outage", resumeWindow-500*time.Millisecond, "client connections", "CPU seconds")
}
