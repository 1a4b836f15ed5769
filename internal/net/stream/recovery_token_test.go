package stream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
)

// transmitClaim returns the claim that a server receives from client, and the flags of the write.
func transmitClaim(t *testing.T, client *Client, claim recoverytoken.Claim) (recoverytoken.Claim, byte) {
	start := len(client.writer.buffer)
	client.SendRequest(&command.Request{Command: []byte{command.FormatVersion}, Claim: claim})
	frame := client.writer.buffer[start:]
	request, err := decodeRequest(decodeHeader(frame), frame[headerSize:])
	require.NoError(t, err)
	const flagsOffset = headerSize + 2 // The shard and the timeout take one byte each.
	return request.Claim, frame[flagsOffset]
}

func TestServerOfVersion4ReceivesOnlyGenerationOfClaim(t *testing.T) {
	client, claim := NewClient(), recoverytoken.Claim{Token: recoverytoken.MakeFirstToken(3) + 5}
	received, flags := transmitClaim(t, client, claim)
	require.Equal(t, recoverytoken.Claim{Token: recoverytoken.MakeFirstToken(3)}, received)
	require.Zero(t, flags)
	client.acceptsTokens.Store(true)
	received, _ = transmitClaim(t, client, claim)
	require.Equal(t, claim, received)
}

func TestServerOfVersion4CannotIgnoreCondition(t *testing.T) {
	for _, token := range []recoverytoken.Token{1, recoverytoken.First, recoverytoken.Max} {
		claim := recoverytoken.Claim{Token: token, IsCondition: true}
		received, flags := transmitClaim(t, NewClient(), claim)
		require.Equal(t, claim, received)
		require.Greater(t, flags, byte(1), "such a server reads the flags as a boolean")
	}
}
