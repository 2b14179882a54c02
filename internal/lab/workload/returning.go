package workload

// The workloads that measure the wait after a link returns. Nobody tells the phones of a break or of its end.

// returningClasses are the four links of docs/performance.md's table of returns.
var returningClasses = []Args{fieldLTE, {RTTMS: 300, Kbit: 700}, {RTTMS: 700, Kbit: 100}, satellite}

const returningTextSize = 120

// phonesWithDesks puts half of the devices on field links. Phone n writes to the wired device n + len(phones).
func (b *builder) phonesWithDesks() (phones []int) {
	phones = numbers(0, b.Devices/2)
	b.spread(0, phones, returningClasses...)
	for _, phone := range phones {
		b.do(0, Contacts, Args{Devices: list(phone, phone+len(phones))})
		b.swapTexts(0, phone, 1)
	}
	if b.fault != "none" {
		for cell := range b.Cells {
			b.strike(0.01, b.relay(cell, 0))
		}
	}
	return phones
}

func (b *builder) swapTexts(at float64, phone, texts int) {
	desk := phone + b.Devices/2
	for range texts {
		b.send(at, phone, desk, returningTextSize)
		b.send(at, desk, phone, returningTextSize)
	}
}

// returning takes each phone's link away for that share of the run, and leaves so many texts waiting each way.
// The breaks begin at random, so that they meet every phase of a keep-alive and of the kernel's repeats.
func returning(away float64, texts int) func(*builder) {
	return func(b *builder) {
		for _, phone := range b.phonesWithDesks() {
			left := (1 - away) * (0.25 + 0.35*b.traffic.Float64())
			back := left + away*(0.9+0.2*b.traffic.Float64())
			b.do(left, Offline, Args{Devices: list(phone)})
			b.swapTexts(left+away/10, phone, texts)
			b.do(back, Online, Args{Devices: list(phone)})
		}
	}
}

// wakes gives each phone its link for one to five hundredths of the run, after a long break.
func wakes(b *builder) {
	lengths := []float64{0.01, 0.02, 0.03, 0.05}
	for _, phone := range b.phonesWithDesks() {
		wake := 0.7 + 0.2*b.traffic.Float64()
		b.do(0.15, Offline, Args{Devices: list(phone)})
		b.swapTexts(0.2, phone, 1)
		b.do(wake, Online, Args{Devices: list(phone)})
		b.do(wake+lengths[phone/len(returningClasses)%len(lengths)], Offline, Args{Devices: list(phone)})
	}
}
