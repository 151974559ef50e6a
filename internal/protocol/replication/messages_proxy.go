package replication

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// ProxyRequest asks a voter to store a write, to pass it to the other voters, and
// to acknowledge it together with Partner (R13).
type ProxyRequest struct {
	Partner clustermap.Incarnation
	WriteRequest
}

// Kind implements wire.Message.
func (*ProxyRequest) Kind() wire.Kind { return KindProxyRequest }

// Code implements wire.Codable.
func (m *ProxyRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.Partner)
	m.WriteRequest.Code(c)
}

// ProxyContext is what a proxy needs to acknowledge a write. The partner returns it unchanged.
type ProxyContext struct {
	Owner clustermap.Incarnation
	// Position is how far the proxy's store must be durable.
	Position uint64
}

// Code implements wire.Codable.
func (p *ProxyContext) Code(c *wire.Codec) {
	wire.Uint(c, &p.Owner)
	wire.Uint(c, &p.Position)
}

// ProxiedWrite is a write that its sender has accepted from Owner.
type ProxiedWrite struct {
	ProxyContext
	WriteRequest
}

// Kind implements wire.Message.
func (*ProxiedWrite) Kind() wire.Kind { return KindProxiedWrite }

// Code implements wire.Codable.
func (m *ProxiedWrite) Code(c *wire.Codec) {
	m.ProxyContext.Code(c)
	m.WriteRequest.Code(c)
}

// ProxiedAcknowledgement answers a ProxiedWrite.
type ProxiedAcknowledgement struct {
	ProxyContext
	Acknowledgement
}

// Code implements wire.Codable.
func (a *ProxiedAcknowledgement) Code(c *wire.Codec) {
	a.ProxyContext.Code(c)
	a.Acknowledgement.Code(c)
}

// ProxiedReply acknowledges the writes from one proxy that one sync covered.
type ProxiedReply struct {
	Acknowledgements []ProxiedAcknowledgement
}

// Kind implements wire.Message.
func (*ProxiedReply) Kind() wire.Kind { return KindProxiedReply }

// Code implements wire.Codable.
func (m *ProxiedReply) Code(c *wire.Codec) { wire.Slice(c, &m.Acknowledgements, wire.Struct) }
