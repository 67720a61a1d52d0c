package peer

import (
	"context"
	"net/http"

	"github.com/wovenleaf/rsfu/internal/cluster"
)

const exchangePath = "/v1/ownerships"

func newExchangeHandler(deliver func(cluster.Input)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		exchange, valid := decodeRequest[cluster.Exchange](response, request)
		if !valid {
			return
		}
		replies := make(chan cluster.ExchangeReply, 1)
		exchange.Tag = replies
		deliver(exchange)
		select {
		case reply := <-replies:
			writeJSON(response, reply)
		case <-request.Context().Done():
		}
	}
}

// SendExchangeReply completes the request whose cluster.Exchange a handler has delivered. It does not block.
func SendExchangeReply(send cluster.SendExchangeReply) {
	send.Tag.(chan cluster.ExchangeReply) <- send.Reply
}

// SendExchange exchanges owner records with the target.
func (c *Client) SendExchange(ctx context.Context, send cluster.SendExchange) cluster.ExchangeResult {
	result := cluster.ExchangeResult{Request: send}
	result.Outcome = c.callIncarnation(ctx, send.Target, exchangePath, send.Exchange, &result.Reply)
	return result
}
