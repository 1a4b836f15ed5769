package controlpb

// MakeResponse returns the envelope that answers the request p. It has the same size.
func (p *PathProbe) MakeResponse() *Envelope {
	return &Envelope{PathProbe: &PathProbe{IsResponse: true, Padding: p.Padding}}
}
