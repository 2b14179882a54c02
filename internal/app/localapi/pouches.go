package localapi

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"tideline.example/driftwood/internal/protocol/pouch"
)

// Pouches says what a device carries for others, and what has become of its own pouch.
type Pouches struct {
	Courier  bool  `json:"courier"`
	Carrying int   `json:"carrying"`
	Bytes    int64 `json:"bytes"`
	Unposted int   `json:"unposted"`

	GivenAt   time.Time `json:"given_at,omitzero"`
	RepliedAt time.Time `json:"replied_at,omitzero"`
	Warning   string    `json:"warning,omitempty"`
}

// A Swap is the outcome of one exchange with a stick.
type Swap struct {
	Online   bool   `json:"online"`
	Pouches  int    `json:"pouches"`
	Answered int    `json:"answered"`
	Replies  int    `json:"replies"`
	Posted   int    `json:"posted"`
	Unposted int    `json:"unposted"`
	Left     int    `json:"left"`
	NewFile  bool   `json:"new_file,omitempty"`
	Warning  string `json:"warning,omitempty"`
}

func (s *server) setCourier(c *call) error {
	if err := s.device.Camp().SetCourier(c.Method == http.MethodPut); err != nil {
		return err
	}
	return s.status(c)
}

// swapTrailer follows the new file, and holds the Swap.
const swapTrailer = "Driftwood-Swap"

// swapPouches takes a file's bytes and not its name, since a service may not see the user's stick.
func (s *server) swapPouches(c *call) error {
	c.w.Header().Set("Trailer", swapTrailer)
	outcome, err := s.device.SwapPouches(c.Context(), c.Body, download{c, "application/octet-stream"})
	switch {
	case err == nil:
		data, _ := json.Marshal(Swap(outcome))
		c.w.Header().Set(swapTrailer, string(data))
	case c.answered:
		panic(http.ErrAbortHandler) // a line of JSON would pass for part of the file
	default:
		io.CopyN(io.Discard, c.Body, pouch.MaxStick) // a client that is still writing would not see the reason
	}
	return err
}

// SwapPouches gives the device a file of pouches, and writes the one that is to replace it.
func (c *Client) SwapPouches(ctx context.Context, old io.Reader, next io.Writer) (outcome Swap, err error) {
	response, err := c.callWith(ctx, http.MethodPost, "/v1/pouches/swap", nil, old)
	if err != nil {
		return outcome, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return outcome, readLines(ctx, response, nil)
	}
	switch _, err := io.Copy(next, response.Body); err {
	case nil:
		err = json.Unmarshal([]byte(response.Trailer.Get(swapTrailer)), &outcome)
		return outcome, err
	case io.ErrUnexpectedEOF:
		return outcome, broken(ctx, err)
	default:
		return outcome, err
	}
}

// ConfirmSwap says that the file of the last swap is safe on the stick.
func (c *Client) ConfirmSwap(ctx context.Context) error {
	return c.Stream(ctx, http.MethodPost, "/v1/pouches/confirm", nil, nil)
}
