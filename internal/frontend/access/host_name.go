package access

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// hostLookupTimeout limits the lookups of one call of FindCertifiedHost.
const hostLookupTimeout = 2 * time.Second

// FindCertifiedHost returns a name under which a client both reaches host and accepts the
// server's certificate. That is host itself, or else a name of the certificate that resolves
// to the same address and no other. nodeName takes the place of a wildcard.
// With an error, it returns host.
func (p Policy) FindCertifiedHost(host, nodeName string) (string, error) {
	source, err := p.loadCertificate()
	if source == nil {
		return host, err
	}
	leaf := source.current.Load().certificate.Leaf
	if leaf.VerifyHostname(host) == nil {
		return host, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), hostLookupTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err == nil {
		for _, pattern := range leaf.DNSNames {
			if name := strings.Replace(pattern, "*", nodeName, 1); leaf.VerifyHostname(name) == nil && isNameOfAddress(ctx, name, addresses[0].Unmap()) {
				return name, nil
			}
		}
	}
	return host, errors.Join(fmt.Errorf("certificate %s has neither %s nor a name that resolves only to it", p.CertificateFile, host), err)
}

// isNameOfAddress is false for the name of a service, which resolves to several nodes.
func isNameOfAddress(ctx context.Context, name string, address netip.Addr) bool {
	network := "ip6"
	if address.Is4() {
		network = "ip4"
	}
	resolved, err := net.DefaultResolver.LookupNetIP(ctx, network, name)
	return err == nil && !slices.ContainsFunc(resolved, func(other netip.Addr) bool { return other.Unmap() != address })
}
