package timers

import "time"

// Letters to many.
const (
	// OneCrowd is how long the messages of one send may bear the time of its first.
	OneCrowd = 5 * time.Second
	// LeastLull and LongestLull bound the quiet after which no more messages are awaited, to be asked about or sealed together.
	LeastLull, LongestLull = 5 * time.Millisecond, 250 * time.Millisecond
	// AskReadersAgain is how long a key is sent its letters singly, once its owners have said that it reads no others.
	AskReadersAgain = time.Hour
	// DoubtReaderAgain is how often one owner's word may have a key asked about afresh.
	DoubtReaderAgain = 5 * time.Minute
	// WithoutBundles is how long a cell's letters go singly, after one that an owner refused has had to go again.
	WithoutBundles = 30 * time.Second
	// BundledLetters is how long after its last bundle a device knows letters by their numbers. A relay forgets them sooner.
	BundledLetters = 5 * time.Minute
)
