package bridges

import (
	"cmp"
	_ "embed"
	"fmt"
	"io"
	"net/netip"
	"net/url"
	"path"
	"strings"
	"text/template"

	"tideline.example/driftwood/internal/platform/gate"
)

var (
	//go:embed nginx.conf.tmpl
	nginxText string
	//go:embed Caddyfile.tmpl
	caddyText string

	// Nginx and Caddy are the web servers that a Site can be written for.
	Nginx = template.Must(template.New("nginx").Parse(nginxText))
	Caddy = template.Must(template.New("caddy").Parse(caddyText))
)

// A Site is where a bridge's server has its files.
type Site struct {
	Pages     string
	Cert, Key string // if empty, nginx takes certbot's, and Caddy gets its own
}

// Check refuses a path that a web server would read as something else.
func (s Site) Check() error {
	for _, path := range []string{s.Pages, s.Cert, s.Key} {
		if path != "" && (!strings.HasPrefix(path, "/") || strings.ContainsAny(path, "\"\\${}\r\n")) {
			return fmt.Errorf(`%q must be a full path on the bridge's server, with none of " \ $ { }`, path)
		}
	}
	return nil
}

// GateCert is where a bridge's server has its gate's Authority: beside the site's own certificate, if that is given.
func (s Site) GateCert(host string) string {
	dir := "/etc/ssl"
	if s.Cert != "" {
		dir = path.Dir(s.Cert)
	}
	return path.Join(dir, strings.NewReplacer(":", "_", "[", "", "]", "").Replace(host)+".upstream.pem")
}

// Write prints the whole configuration of a bridge.
func (s Site) Write(w io.Writer, server *template.Template, b *Bridge) error {
	u := url.URL{Host: b.Host}
	ip, _ := netip.ParseAddr(u.Hostname())
	return server.Execute(w, map[string]any{
		"Site": s, "Host": b.Host, "Name": u.Hostname(), "Port": cmp.Or(u.Port(), "443"), "IP": ip,
		"Path": b.Path, "Gate": b.Gate.Address, "GatePath": b.Gate.pathFor(b.Host),
		"GateCert": s.GateCert(b.Host), "GateName": gate.ServerName,
	})
}
