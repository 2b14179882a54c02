package mobile

import (
	"net/http"
	"strings"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAPhoneServesItsChatPageToTheHolderOfTheLinkAlone(t *testing.T) {
	t.Parallel()
	phone := openPhone(t, dt.Start(t, 1), "amina")
	status := func(method, link string) int {
		response, err := http.DefaultClient.Do(dt.Must(http.NewRequest(method, link, nil)))
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	first := dt.Must(phone.ServeChat())
	bare := "http://" + strings.Split(first, "/")[2] + "/"
	for link, want := range map[string]int{first: 200, first + "v1/rollcalls": 200, bare: 403, bare + "v1/status": 403} {
		if got := status("GET", link); got != want {
			t.Errorf("%s answers %d, want %d", link, got, want)
		}
	}

	dt.Check(phone.Protect(NewFolder("", nil), NewFolderWithPassphrase("", "a long enough passphrase")))
	status("POST", first+"lock")
	second := dt.Must(phone.ServeChat())
	if old, locked := status("GET", first), status("GET", second+"v1/status"); old == 200 || locked != http.StatusLocked {
		t.Errorf("served anew, the old link answers %d and the locked page %d", old, locked)
	}
	dt.Check(phone.Close())
	if _, err := phone.ServeChat(); err == nil || status("GET", second) == 200 {
		t.Error("a closed device serves its page")
	}
}
