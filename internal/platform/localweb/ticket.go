package localweb

import (
	"crypto/rand"
	"net"
	"net/http"
	"net/netip"
	"time"
)

const (
	ticketPath = "ticket"
	ticketLife = 5 * time.Minute // a slow laptop may have to start its browser first
)

// Ticket returns a link that may go on a browser's command line, where every user of the machine can read it.
// It leads to the secret link once, and only for a program of the user who runs this one.
func (s *Site) Ticket() string {
	ticket := rand.Text()
	s.tickets.Store(ticket, nil)
	time.AfterFunc(ticketLife, func() { s.tickets.Delete(ticket) })
	return "http://" + s.listener.Addr().String() + "/" + ticketPath + "/" + ticket
}

// redeem looks at the caller first, so that another user cannot spend the ticket either.
func (s *Site) redeem(w http.ResponseWriter, r *http.Request, ticket string) {
	caller, _ := netip.ParseAddrPort(r.RemoteAddr)
	if !isOurs(caller, s.listener.Addr().(*net.TCPAddr).AddrPort()) {
		http.Error(w, "This link opens only for the user who runs Driftwood, and only on Linux.", http.StatusForbidden)
		return
	}
	if _, unused := s.tickets.LoadAndDelete(ticket); !unused {
		http.Error(w, "This link is used or old. Open Driftwood again.", http.StatusForbidden)
		return
	}
	http.Redirect(w, r, "/"+s.secret+"/", http.StatusSeeOther)
}
