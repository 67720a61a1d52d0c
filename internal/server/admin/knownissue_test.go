package admin_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestKnownIssueForcedDeletionFailsWhileEachRoundTripEndsTheOldestSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, precondition := newFixture(t, "algebra"), "0"
		f.commitChanges(buildJoin("0"))
		for index := range 10 {
			response := f.sendRequest("POST", deletionPath, "", preconditionHeader, precondition)
			require.Equal(t, http.StatusServiceUnavailable, response.Code)
			precondition = response.Header().Get(preconditionHeader)
			f.commitChanges(buildJoin(fmt.Sprint(index+1)), buildLeave(fmt.Sprint(index)))
		}
	})
}
