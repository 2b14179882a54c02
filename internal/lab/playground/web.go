package playground

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
)

// Farah is the person who has the web app.
const Farah = "farah"

// OpenSite serves the web app's site, to this machine alone. Call it before the start, since the roster names the site.
// A browser takes such a site for a secure one, and the app then needs no certificates of its relays.
func (n *Network) OpenSite() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	n.Site = fmt.Sprint("http://localhost:", listener.Addr().(*net.TCPAddr).Port)
	n.webServer = &http.Server{Handler: http.FileServer(http.Dir(n.path("site")))}
	go n.webServer.Serve(listener)
	return nil
}

// CloseSite takes the site down for good.
func (n *Network) CloseSite() {
	if n.webServer != nil {
		n.webServer.Close()
	}
}

// Release signs the app in a folder as the next release, and puts that on the site.
func (n *Network) Release(ctx context.Context, app string) error {
	signing, err := n.start("driftwood-root site --dir signer --out site --yes"+unlocked, "--app", app)
	if err != nil {
		return err
	}
	return signing.wait(ctx)
}

// StartDesk lets invitations be used from now on.
func (n *Network) StartDesk() error {
	_, err := n.start("driftwood-ops redeem --dir desk --roster " + n.roster() + unlocked)
	return err
}

// Invite returns a person's invitation. With the flag --web, that is a link to the app.
func (n *Network) Invite(ctx context.Context, name string, flags ...string) (string, error) {
	if err := n.write("staff.csv", "name\n"+name+"\n"); err != nil {
		return "", err
	}
	printed, err := n.Operate(ctx, "invite --json --out invitations staff.csv "+strings.Join(flags, " "))
	if err != nil {
		return "", err
	}
	var line struct{ Invitation string }
	_, object, _ := strings.Cut(printed, "{") // remarks may come first
	err = json.NewDecoder(strings.NewReader("{" + object)).Decode(&line)
	return line.Invitation, err
}

// Join has a new device in some folder use an invitation.
func (n *Network) Join(ctx context.Context, folder, invitation string) error {
	_, err := n.run(ctx, "driftwood join --dir "+folder+" --invite "+invitation)
	return err
}
