package peer

import (
	"context"
	"net/http"

	"github.com/wovenleaf/rsfu/internal/cluster"
)

const (
	exchangePath = "/v1/ownerships"
	feedPath     = "/v1/feed"
)

// newCallHandler serves a request of type T, which addTag turns into an input that the agent answers with an R.
func newCallHandler[T, R any](deliver func(cluster.Input), addTag func(T, chan R) cluster.Input) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		input, valid := decodeRequest[T](response, request)
		if !valid {
			return
		}
		replies := make(chan R, 1)
		deliver(addTag(input, replies))
		select {
		case reply := <-replies:
			writeJSON(response, reply)
		case <-request.Context().Done():
		}
	}
}

func addExchangeTag(exchange cluster.Exchange, replies chan cluster.ExchangeReply) cluster.Input {
	exchange.Tag = replies
	return exchange
}

func addFeedTag(feed cluster.Feed, replies chan cluster.FeedReply) cluster.Input {
	feed.Tag = replies
	return feed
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

// SendFeedReply completes the request whose cluster.Feed a handler has delivered. It does not block.
func SendFeedReply(send cluster.SendFeedReply) {
	send.Tag.(chan cluster.FeedReply) <- send.Reply
}

// SendFeed updates the standbys on the target.
func (c *Client) SendFeed(ctx context.Context, send cluster.SendFeed) cluster.FeedResult {
	result := cluster.FeedResult{Incarnation: send.Target.Incarnation}
	result.Outcome = c.callIncarnation(ctx, send.Target, feedPath, send.Feed, &result.Reply)
	return result
}
