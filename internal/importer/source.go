package importer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/redis/go-redis/v9/maintnotifications"

	"github.com/roamkv/roamkv/internal/access"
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
	// Timeout limits the wait for one pipeline of commands.
	Timeout time.Duration
}

// Source is a validated SourceConfig.
type Source struct{ options redis.UniversalOptions }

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
	source := &Source{redis.UniversalOptions{
		Addrs:                    []string{net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "6379"))},
		Username:                 parsed.User.Username(),
		Password:                 config.Password,
		Protocol:                 2,
		DisableIdentity:          true,
		ReadTimeout:              config.Timeout,
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
	}}
	if database := strings.TrimPrefix(parsed.Path, "/"); database != "" {
		if source.options.DB, err = strconv.Atoi(database); err != nil || source.options.DB < 0 {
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

// disableClientLog stops go-redis from printing the errors that it also returns.
var disableClientLog = sync.OnceFunc(logging.Disable)

// connect returns a cluster client if the server is in a cluster, since a plain
// one would silently see only that server's keys.
func (s *Source) connect(ctx context.Context) (redis.UniversalClient, error) {
	disableClientLog()
	client := redis.NewClient(s.options.Simple())
	info, err := client.Info(ctx, "cluster").Result()
	if err == nil && !strings.Contains(info, "cluster_enabled:1") {
		return client, nil
	}
	client.Close()
	switch {
	case err != nil:
		return nil, fmt.Errorf("connect to the source at %s: %w", s.options.Addrs[0], err)
	case s.options.DB != 0:
		return nil, fmt.Errorf("the database of the source is %d, but only database 0 of a cluster can be imported", s.options.DB)
	}
	return redis.NewClusterClient(s.options.Cluster()), nil
}

// visitPrimaries calls visit, concurrently, for each server that holds a share of the keys.
func visitPrimaries(ctx context.Context, client redis.UniversalClient, visit func(context.Context, *redis.Client) error) error {
	if cluster, isCluster := client.(*redis.ClusterClient); isCluster {
		return cluster.ForEachMaster(ctx, visit)
	}
	return visit(ctx, client.(*redis.Client))
}
