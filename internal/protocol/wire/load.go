package wire

import "time"

// SlowDown tells a device that its uploads, offers and look-ups wait in line at this relay. They
// are not lost, and will have gone on in about Wait. It proves nothing: a device turns to another
// home relay, and holds back new and repeated requests only while two of them ask it to.
//
// From an entry relay to an owner, it says that requests wait there. From an owner to an entry relay, it asks that
// one to admit no busy sender for so much of each second.
type SlowDown struct{ Wait time.Duration }

// MaxSlowDown is the longest Wait. A relay that needs longer says so again.
const MaxSlowDown = 8 * time.Second

func (f *SlowDown) Code(c *Coder) { c.wait(&f.Wait) }

func (c *Coder) wait(d *time.Duration) {
	millis := d.Milliseconds()
	Int(c, &millis, MaxSlowDown.Milliseconds())
	if c.reading {
		*d = time.Duration(millis) * time.Millisecond
	}
}

// Echo goes from the relay that dialled a link to the other, which sends one back once it has read all that came before,
// and synced it if its disk is behind. That shows that the link is alive, and how far behind the other is.
type Echo struct{}

func (*Echo) Code(*Coder) {}
