package node

import (
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/liveness"
)

func (n *Node) sendDueProbes() {
	if n.topology == nil {
		return
	}
	for _, p := range n.peers.sorted {
		if probe, isDue := n.peers.detector.PrepareProbe(n.now, &p.Peer, n.partition.GetSentSize(p.ID)); isDue {
			n.sendProbe(p, probe)
		}
		if n.peers.detector.PrepareMTUProbe(n.now, &p.Peer) {
			n.sendProbe(p, liveness.MakeMTUProbe())
		}
	}
}

func (n *Node) sendProbe(to *peer, probe liveness.Probe) {
	lane := env.LaneForeground
	if probe.IsMTUProbe {
		lane = env.LaneControl
	}
	n.sendLivenessFrame(to, lane, wire.KindProbe, liveness.AppendProbe(nil, probe))
}

func (n *Node) receiveProbe(header *wire.Header, payload []byte) error {
	probe, err := liveness.DecodeProbe(payload)
	sender := n.peers.findPeer(header.From.GetNode())
	if err != nil || sender == nil || !sender.IsCheckedSender(header) {
		return err
	}
	if probe.IsResponse {
		sender.ReceiveProbeResponse(n.now, probe)
	} else {
		sender.ReceiveProbeRequest(n.now, probe)
		n.sendProbe(sender, n.peers.detector.MakeProbeResponse(n.now, probe))
	}
	return nil
}
