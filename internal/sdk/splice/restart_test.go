package splice_test

import (
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/splice"
)

func TestMoveContinuesTheTimestampsOfARestartedEncoder(t *testing.T) {
	splicer := splice.New(false)
	splicer.RewriteHeader(time.UnixMilli(0), 1, &rtp.Header{SequenceNumber: 0, Timestamp: 1e8})
	splicer.RewriteHeader(time.UnixMilli(20), 1, &rtp.Header{SequenceNumber: 1, Timestamp: 0})
	header := rtp.Header{Timestamp: 960}
	splicer.RewriteHeader(time.UnixMilli(40), 2, &header)
	require.Equal(t, uint32(960), header.Timestamp)
}
