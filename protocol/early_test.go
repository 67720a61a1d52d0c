package protocol

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSealHelloRefusesAHelloThatExceedsTheHeaderLimit(t *testing.T) {
	key, hello := DeriveEarlyKey(rand.Text(), "incarnation"), Hello{Generation: 2, Resume: &Resume{Room: "algebra"}}
	for range 200 {
		hello.Suspects = append(hello.Suspects, rand.Text())
	}
	_, err := key.SealHello(hello)
	require.ErrorContains(t, err, "expected at most 3072")
}

func TestOpenHelloAcceptsOnlyAValidResume(t *testing.T) {
	key := DeriveEarlyKey(rand.Text(), "incarnation")
	for expected, hello := range map[string]Hello{
		"no resume":  {Generation: 2, Join: &Join{Token: "token"}},
		"generation": {Resume: &Resume{Room: "algebra"}},
	} {
		subprotocol, err := key.SealHello(hello)
		require.NoError(t, err)
		early, found := FindEarlyHello(Subprotocol + ", " + subprotocol)
		require.True(t, found)
		_, err = key.OpenHello(early)
		require.ErrorContains(t, err, expected)
		_, err = key.OpenReply(early.ciphertext)
		require.Error(t, err, "a hello must not pass for a reply")
	}
}
