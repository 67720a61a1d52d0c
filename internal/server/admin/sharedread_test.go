package admin

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/store"
)

// slowStore takes a second for the first update of a watch, whose revision is the number of that watch.
type slowStore struct {
	Store
	mutex      sync.Mutex
	watchCount int64
}

func (s *slowStore) Watch(_ context.Context, handle func(store.Update)) error {
	s.mutex.Lock()
	s.watchCount++
	update := store.Update{Reset: true, Revision: s.watchCount}
	s.mutex.Unlock()
	time.Sleep(time.Second)
	handle(update)
	return nil
}

func TestConcurrentRequestsShareTheNextReadOfTheRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, err := NewServer(auth.GenerateKey(), &slowStore{}, nil, nil)
		require.NoError(t, err)
		var requests sync.WaitGroup
		for index := range int64(60) {
			requests.Go(func() {
				records, err := server.readRecords(t.Context())
				assert.NoError(t, err)
				assert.Equal(t, min(index+1, 2), records.Revision)
			})
			synctest.Wait()
		}
		requests.Wait()
	})
}
