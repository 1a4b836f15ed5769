package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/node/txmessage"
)

// copyCheck is the command.Responder of the read that answers a txmessage.KindCopyCheck.
type copyCheck struct {
	host      *transactionHost
	requester base.NodeID
	message   txmessage.Message
}

// startCopyCheck gets the empty key, which no intent locks. That read is linearizable, so it covers every committed entry, and it
// ends once the primary site holds those. The wait for the floor is deferred to the home.
func (h *transactionHost) startCopyCheck(r *replica, from base.NodeID, message *txmessage.Message) {
	p := h.partition
	w := responsegate.Waiter{Responder: &copyCheck{h, from, *message}, AcceptedAt: p.now, Deadline: p.now.Add(p.settings.MaxWriteStall)}
	get := command.Request{Shard: r.shard, Query: command.Query{Kind: command.QueryGet}, RequireBothSites: true, AllowsDeferral: true}
	if message.PrimarySite != p.topology.PrimarySite {
		w.SendResponse(p.makeFailure(r, command.CodeSecondaryUnavailable))
	} else if code := r.acceptRead(w, &get); code != command.CodeOK {
		w.SendResponse(p.makeFailure(r, code))
	}
}

func (c *copyCheck) Respond(_ uint64, response *command.Response) {
	reply := txmessage.Message{Kind: txmessage.KindResult, Shard: c.message.Shard, Step: c.message.Step}
	if response.Code != command.CodeOK {
		reply = c.message.MakeRefusal(response.Code, response.Leader)
	} else if c.message.PrimarySite != c.host.partition.topology.PrimarySite { // It has changed during the read.
		reply = c.message.MakeRefusal(command.CodeSecondaryUnavailable, 0)
	}
	c.host.exchange.SendMessage(c.requester, 0, &reply)
}
