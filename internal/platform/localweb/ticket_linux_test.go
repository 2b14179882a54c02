package localweb

import (
	"context"
	"net"
	"net/http"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

const nobody = 65534

// dialAsNobody makes its socket on a thread that has another user's right to files, so that she owns it.
func dialAsNobody(ctx context.Context, network, address string) (conn net.Conn, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // and the thread ends with the goroutine
		if err = unix.Setfsuid(nobody); err == nil {
			conn, err = new(net.Dialer).DialContext(ctx, network, address)
		}
	}()
	<-done
	return conn, err
}

// mayActAsNobody is true for root, unless its namespace has no other user.
func mayActAsNobody(t *testing.T) bool {
	return os.Geteuid() == 0 && os.Chown(t.TempDir(), nobody, -1) == nil
}

func TestATicketOpensOnceAndOnlyForItsUser(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			site, err := Listen(address)
			if err != nil {
				t.Skip(err)
			}
			go site.Serve(t.Context(), http.NotFoundHandler())
			ticket := site.Ticket()
			expect := func(who string, transport *http.Transport, link, site, leadsTo string) {
				t.Helper()
				request, _ := http.NewRequest(http.MethodGet, link, nil)
				request.Header.Set("Sec-Fetch-Site", site)
				response, err := transport.RoundTrip(request)
				if err != nil {
					t.Fatal(err)
				}
				response.Body.Close()
				if got := response.Header.Get("Location"); got != leadsTo {
					t.Errorf("%s got %s, to %q", who, response.Status, got)
				}
			}
			own := &http.Transport{DisableKeepAlives: true}
			if mayActAsNobody(t) {
				expect("another user", &http.Transport{DialContext: dialAsNobody, DisableKeepAlives: true}, ticket, "none", "")
			}
			expect("another page", own, ticket, "cross-site", "")
			expect("a guess", own, ticket+"A", "none", "")
			expect("its user", own, ticket, "none", "/"+site.secret+"/")
			expect("a second visit", own, ticket, "none", "")
		})
	}
}

func TestAClosedConnectionHasNoOwner(t *testing.T) {
	const sockets = `  sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode
   0: 0100007F:1F90 0100007F:C2B3 01 00000000:00000000 00:00000000 00000000  1000        0 1
   1: 0100007F:C2B3 0100007F:1F90 01 00000000:00000000 00:00000000 00000000  1001        0 2
   2: 0100007F:C2B4 0100007F:1F90 05 00000000:00000000 03:00001770 00000000     0        0 0
`
	if user, _ := ownerIn(sockets, "0100007F:C2B3", "0100007F:1F90"); user != "1001" {
		t.Errorf("the caller is %q", user)
	}
	if user, found := ownerIn(sockets, "0100007F:C2B4", "0100007F:1F90"); found {
		t.Errorf("a caller who has hung up is %q", user)
	}
}
