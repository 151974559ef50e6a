package importer

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/redis/rueidis"

	"github.com/roamkv/roamkv/internal/frontend/access"
)

// SourceConfig selects a Redis or Valkey server, or any node of a cluster.
type SourceConfig struct {
	// URL is redis://[USER@]HOST[:PORT][/DATABASE], or rediss:// for TLS.
	URL      string
	Password string
	// AuthorityFile holds the PEM certificates to trust instead of the system's.
	AuthorityFile string
	// CertificateFile and KeyFile hold a client certificate in PEM.
	CertificateFile, KeyFile string
	// ServerName, if set, is expected in every server's certificate instead of its host.
	ServerName string
	// Timeout limits the wait for a connection, and for one pipeline of commands.
	Timeout time.Duration
}

// Source is a validated SourceConfig.
type Source struct {
	address string
	options rueidis.ClientOption
}

// NewSource validates config. It does not connect.
func NewSource(config SourceConfig) (*Source, error) {
	parsed, err := url.Parse(config.URL)
	if err != nil || parsed.Hostname() == "" || parsed.RawQuery != "" || parsed.Scheme != "redis" && parsed.Scheme != "rediss" {
		// The message omits the URL, which may hold a password.
		return nil, errors.New("the source must be redis://[USER@]HOST[:PORT][/DATABASE], or rediss:// for TLS")
	}
	if _, hasPassword := parsed.User.Password(); hasPassword {
		return nil, errors.New("the source URL holds a password, which the process list shows; use a password file")
	}
	source := &Source{net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "6379")), rueidis.ClientOption{
		Username:              parsed.User.Username(),
		Password:              config.Password,
		AlwaysRESP2:           true, // which keeps the order of a hash's fields
		DisableCache:          true,
		DisableAutoPipelining: true,
		ClientSetInfo:         rueidis.DisableClientSetInfo,
		Dialer:                net.Dialer{Timeout: config.Timeout},
		ConnWriteTimeout:      config.Timeout,
		RetryDelay:            getRetryDelay,
		ClusterOption:         rueidis.ClusterOption{MaxMovedRedirections: maxRetryCount},
	}}
	if database := strings.TrimPrefix(parsed.Path, "/"); database != "" {
		if source.options.SelectDB, err = strconv.Atoi(database); err != nil || source.options.SelectDB < 0 {
			return nil, fmt.Errorf("the database of the source is %q, but must be a number from 0", database)
		}
	}
	if parsed.Scheme == "rediss" {
		source.options.TLSConfig, err = loadTLSConfig(config)
	} else if config.AuthorityFile+config.CertificateFile+config.KeyFile+config.ServerName != "" {
		err = errors.New("TLS settings for the source require a rediss:// URL")
	}
	return source, err
}

func loadTLSConfig(config SourceConfig) (*tls.Config, error) {
	authorities, err := access.LoadAuthorities(config.AuthorityFile)
	if err != nil {
		return nil, err
	}
	tlsConfig := &tls.Config{ServerName: config.ServerName, RootCAs: authorities}
	if config.CertificateFile != "" || config.KeyFile != "" {
		certificate, err := tls.LoadX509KeyPair(config.CertificateFile, config.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("load the client certificate: %w", err)
		}
		tlsConfig.Certificates = []tls.Certificate{certificate}
	}
	return tlsConfig, nil
}
