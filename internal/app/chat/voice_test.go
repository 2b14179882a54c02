package chat_test

import (
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// record begins a voice note, with the microphone's stream left in window.microphone.
func (p *page) record() {
	p.t.Helper()
	p.run(`window.microphone = undefined;
		navigator.mediaDevices.getUserMedia = async (wanted) => (window.microphone = await MediaDevices.prototype.getUserMedia.call(navigator.mediaDevices, wanted))`)
	p.click("#compose button", "Attach")
	p.choose("Voice note")
	p.shows("dialog .recording", "")
}

func TestAVoiceNoteIsRecordedSentAndPlayed(t *testing.T) {
	_, _, bilal, p := pair(t)
	p.record()
	p.click("dialog header button", "Close")
	p.until(`!microphone.active && !find("#extras .chip")`)

	p.record()
	p.until(`parseInt(find(".recording").textContent) >= 3`)
	p.click("dialog form .solid", "")
	p.until(`!microphone.active && find("#extras .chip")`)
	p.click("#send", "")
	note := dt.Next(t, bilal, 0).Attachments[0]
	if !strings.HasPrefix(note.Type, "audio/") {
		t.Errorf("its type is %q", note.Type)
	}

	listener := open(t, bilal, phone)
	listener.shows("#conversations a", "Voice note")
	listener.talkTo("amina")
	listener.until(`find(".voice audio").play()`)
	listener.look("voice")
	listener.until(`find(".voice audio").ended`)
	const header, mostASecond = 500, 2500
	listener.until(`%s < find(".voice audio").currentTime * %s`, note.Size-header, mostASecond)
}

func TestASoundThatCannotBePlayedCanStillBeSaved(t *testing.T) {
	_, _, bilal, p := pair(t)
	sendFile(t, bilal, "amina", device.About{Name: "note.amr", Type: "audio/amr"}, []byte("#!AMR\nnot a sound"))
	p.shows("#messages a[download]", "note.amr")
}

func TestARefusedMicrophoneIsExplained(t *testing.T) {
	_, _, _, p := pair(t)
	p.run(`navigator.mediaDevices.getUserMedia = () => Promise.reject(new DOMException("", "NotAllowedError"))`)
	p.click("#compose button", "Attach")
	p.choose("Voice note")
	p.shows("#toast", "Allow it for this page")
}
