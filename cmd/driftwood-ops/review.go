package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/roster"
)

// review stops a roster that would undo the live one, shows how it differs from that, and asks before one that changes anything or may cost mail.
func (c *publishCommand) review(ctx context.Context, client *ops.Client, next *roster.Bundle) error {
	own, err := c.seen().Last(next)
	if err != nil {
		return err
	}
	review, err := client.Review(ctx, next, own, c.Via...)
	if err != nil {
		return err
	}
	live := review.Live
	if own != nil && live != nil {
		if warning := c.unseenWarning(own, live); warning != "" {
			cli.Remarkf("Warning: %s.", warning)
		}
	}
	if missed := review.Missed(c.Override); missed != nil {
		return c.explainStale(next, missed, own, live)
	}
	if err := review.Misdated(c.Override); err != nil {
		return fmt.Errorf("nothing was published, because %w.\nIf this machine's clock is right, set the signer's, "+
			"destroy this file, run 'driftwood-root catch-up --discard' on the live roster, and sign again", err)
	}
	if review.MayDropUnseen() {
		doubt := fmt.Sprintf("roster %d may leave out an enroller, so that devices which it revoked would work again, and this folder lacks the roster that would show it", next.Roster.Version)
		if !c.Unchecked {
			return fmt.Errorf("nothing was published, because %s.\n%s If you know that it drops none, or replaces EVERY one, pass --unchecked", doubt, c.behindAdvice(next))
		}
		cli.Remarkf("Warning: %s.", doubt)
	}
	if review.Unchecked != nil {
		if !c.Unchecked {
			return fmt.Errorf("nothing was published, because %w.\nCheck this machine's network and clock, and try again. "+
				"If you know that the signer's clock is right and that it has every published roster, pass --unchecked", review.Unchecked)
		}
		cli.Remarkf("Warning: %v.", review.Unchecked)
	}
	if review.TooEarly != nil {
		if !c.Unchecked {
			return fmt.Errorf("nothing was published, because %w.\nUpgrade or start them, and try again. If this roster cannot wait, pass --unchecked", review.TooEarly)
		}
		cli.Remarkf("Warning: %v.", review.TooEarly)
	}
	if before := review.Before(c.Override); before != nil {
		if !review.Already && !c.DropLines {
			if err := checkKeepsLines(before, next); err != nil {
				return err
			}
		}
		if err := c.checkEnrollers(ctx, *client, review, before, next); err != nil {
			return err
		}
		// With --override, before is this folder's roster, and other desks may have published more since.
		if holder.Disowns(before.Roster, next.Roster) && holder.Disowns(live.Roster, next.Roster) {
			if err := c.checkMeantToDisown(before.Roster, live.Roster, next.Roster); err != nil {
				return err
			}
			review.Cautions = append(review.Cautions, "it replaces EVERY enroller, so no device can send or receive until driftwood-ops adopt --from has run")
		}
	}
	if authority := next.Roster.Web.Authority; authority != "" && live != nil && authority != live.Roster.Web.Authority {
		if err := client.CheckAuthority(ctx, authority); err != nil {
			review.Cautions = append(review.Cautions, fmt.Sprintf("the new certificate authority does not answer, so relays may get no certificates: %v", err))
		}
	}
	changes := showChanges(review, next.Roster)
	for _, undone := range review.Undone {
		cli.Remarkf("Overriding version %d: %s.", live.Roster.Version, undone)
	}
	for _, caution := range review.Cautions {
		cli.Remarkf("Warning: %s.", text.Safe(caution))
	}
	if len(review.Cautions) > 0 && c.asks() {
		err = cli.Confirm("Publish it all the same?")
	} else if changes && c.asks() {
		err = cli.Confirm("Publish it?")
	}
	if err == nil {
		client.FormerMirrors = c.formerMirrors(next, own, review)
	}
	return err
}

// showChanges reports whether there are any. The signer cannot know which of its earlier rosters were published, so only here is the list exact.
func showChanges(review *ops.Review, next *roster.Roster) bool {
	if review.Already {
		cli.Remarkf("Roster %d is live already, so nothing changes. If you have signed a newer one, this is the wrong file.", next.Version)
	}
	if review.Live == nil {
		return false
	}
	changes := next.Changes(review.Live.Roster)
	if next.Version/roster.Window > review.Live.Roster.Version/roster.Window {
		changes = append(changes, "a new root replaces the one that signed the live roster, for good")
	}
	if len(changes) == 0 {
		cli.Remarkf("Roster %d only renews the live one, version %d.", next.Version, review.Live.Roster.Version)
		return false
	}
	cli.Remarkf("Roster %d changes the live one, version %d:%s", next.Version, review.Live.Roster.Version, indented(changes))
	return true
}

// formerMirrors lists those that devices which are behind may poll, and remembers the ones that next drops, with any recovery addresses.
func (c *publishCommand) formerMirrors(next, own *roster.Bundle, review *ops.Review) []string {
	last := review.Live
	if last == nil || len(review.Undone) > 0 { // a thief's mirror is tried only once
		last = own
	}
	urls, err := c.dropped().Owed(next)
	records := next.Records // a desk that knows no earlier roster cannot tell which recovery addresses have had the news
	if last != nil {
		err = errors.Join(err, c.dropped().Note(next, last.Roster.Mirrors))
		records = records[min(len(last.Records), len(records))-1:]
	}
	for _, record := range records {
		err = errors.Join(err, c.dropped().Note(next, record.Recovery))
	}
	if err != nil {
		cli.Remarkf("Cannot keep track of the dropped mirrors (%v).", err)
	}
	for _, former := range []*roster.Bundle{own, review.Live} {
		if former != nil {
			urls = append(urls, former.Roster.Mirrors...)
		}
	}
	return urls
}

func (f dirFlag) dropped() ops.Dropped { return ops.Dropped(filepath.Join(f.Dir, "dropped")) }

// droppedWarnings names the dropped mirrors that may still serve an old roster.
func (f dirFlag) droppedWarnings(b *roster.Bundle) (warnings []string) {
	urls, err := f.dropped().Owed(b)
	if err != nil {
		warnings = append(warnings, "the folder cannot say which dropped mirrors are behind: "+err.Error())
	}
	for _, url := range urls {
		warnings = append(warnings, fmt.Sprintf("the dropped mirror %s may still serve an old roster: publish again or, if it is gone for good or seized, delete %s",
			text.Safe(url), f.dropped().Path(b, url)))
	}
	return warnings
}

// checkEnrollers refuses a roster that may bring a revoked device back.
func (c *publishCommand) checkEnrollers(ctx context.Context, client ops.Client, review *ops.Review, before, next *roster.Bundle) error {
	err := desk.CheckEnrollers(ctx, client, before, review.Live.Roster, next.Roster)
	if err == nil {
		return nil
	}
	if errors.Is(err, desk.ErrUnanswered) {
		flag, waived := "--override", c.Override
		if review.Diverges() { // that flag was given for the thief's roster, and says nothing of this
			flag, waived = "--unchecked", c.Unchecked
		}
		if waived {
			cli.Remarkf("Warning: a retired enroller is dropped without every relay's word. If it was not adopted from, devices that it revoked work again " +
				"until driftwood-ops adopt --from has run with its folder. If it was, run driftwood-ops republish when all relays answer.")
			return nil
		}
		err = fmt.Errorf("%w. If this roster cannot wait, pass %s", err, flag)
	}
	if before != review.Live && review.Behind() {
		return fmt.Errorf("nothing was published, because %w.\nThat goes by version %d, which may not be your last. %s", err, before.Roster.Version, c.behindAdvice(next))
	}
	return fmt.Errorf("nothing was published, because %w.\nEvery later roster would repeat this, a burn too. To take it back, "+
		"destroy this file, carry %s to the signer, and run 'driftwood-root catch-up --discard' on that", err, c.leave(before))
}

func (c *publishCommand) behindAdvice(next *roster.Bundle) string {
	durable.MkdirAll(string(c.seen())) // if this fails, so does the operator's copy, which says why
	return fmt.Sprintf("Copy the last roster that your own officers published to %s, and run this again.", c.seen().Path(next))
}

// checkMeantToDisown refuses a roster that may disown the enrollers only because the one that retired them was skipped.
func (c *publishCommand) checkMeantToDisown(before, live, next *roster.Roster) error {
	unpublished := slices.DeleteFunc(slices.Clone(next.Lineage), func(change roster.Change) bool {
		return change.Version <= before.Version || slices.Contains(live.Lineage, change)
	})
	if len(unpublished) < 2 || c.Unchecked {
		return nil
	}
	return fmt.Errorf("nothing was published, because roster %d replaces EVERY enroller, and follows version %d, which is not published and may only have retired them.\n"+
		"Publish that first. If you do mean to cut every device off until driftwood-ops adopt --from has run, pass --unchecked", next.Version, unpublished[0].Version)
}

// explainStale says which roster the signer missed, and what to do.
func (c *publishCommand) explainStale(next, missed, own, live *roster.Bundle) error {
	version, undone, advice := next.Roster.Version, indented(next.Roster.Undoes(missed.Roster)), c.catchUpAdvice(missed, next)
	switch {
	case live == nil:
		return fmt.Errorf("relays already hold roster %d, and it was NOT signed after your own version %d:%s\n%s Publish that with --override",
			version, missed.Roster.Version, undone, advice)
	case missed == own:
		return fmt.Errorf("nothing was published, because roster %d was not signed after your own version %d:%s\n%s\n"+
			"If this folder took a thief's roster for yours, put the last one that you signed in the place of %s, and pass --override",
			version, missed.Roster.Version, undone, advice, c.seen().Path(next))
	}
	return fmt.Errorf("nothing was published, because roster %d was not signed after the live one, version %d:%s\n%s\nIf version %[2]d is a thief's, pass --override",
		version, missed.Roster.Version, undone, advice)
}

// leave puts the live roster where the operator can take it to the signer, and says where that is.
func (c *publishCommand) leave(live *roster.Bundle) string {
	if durable.MkdirAll(c.Dir) != nil || durable.WriteFile(c.livePath(), live.Bytes(), 0o600) != nil {
		return fmt.Sprint("the file of version ", live.Roster.Version)
	}
	return c.livePath()
}

func (c *publishCommand) catchUpAdvice(live, next *roster.Bundle) string {
	path := c.leave(live)
	if live.Head().Generation == next.Head().Generation {
		return fmt.Sprintf("The signer is behind. Carry %s to it, run 'driftwood-root catch-up' on that, and sign again.", path)
	}
	return fmt.Sprintf("The succession started from an old roster. Do not hold it again: carry %s to the new signer, run 'driftwood-root catch-up' on that, and sign again.", path)
}

func (c *publishCommand) asks() bool { return !c.Yes && cli.Attended() }

func indented(lines []string) string { return "\n  " + strings.Join(lines, "\n  ") }

func (f dirFlag) seen() ops.Seen { return ops.Seen(filepath.Join(f.Dir, "rosters")) }

func (f dirFlag) noteSeen(b *roster.Bundle) {
	if err := f.seen().Note(b); err != nil {
		cli.Remarkf("Cannot remember roster %d for next time (%v): give a folder with --dir.", b.Roster.Version, err)
	}
}

var errNoOwnRoster = errors.New("this folder remembers no roster of yours")

// own returns the newest roster that the operator knows for hers, given a file of hers.
func (f dirFlag) own(given *roster.Bundle) (*roster.Bundle, error) {
	last, err := f.seen().Last(given)
	if err == nil && last == nil && f.wasLeft(given) {
		err = fmt.Errorf("%w, and version %d came from the network, so it may be a thief's. Give an earlier file of your own with --roster or, "+
			"if your own officers signed this one, run driftwood-ops status --accept %[2]d", errNoOwnRoster, given.Roster.Version)
	}
	return f.ownOf(last, given), err
}

// ownOf passes over the roster that publish has left in the folder. That came from the network, and may be a thief's.
func (f dirFlag) ownOf(last, given *roster.Bundle) *roster.Bundle {
	if last != nil && f.wasLeft(given) {
		return last
	}
	return ops.Own(last, given)
}

func (f dirFlag) wasLeft(b *roster.Bundle) bool {
	left, err := cli.ReadRoster(f.livePath())
	return err == nil && left.Sum() == b.Sum()
}

func (f dirFlag) livePath() string { return filepath.Join(f.Dir, "live.roster") }

// warnOfUnseen is for a command that was given one roster, and found the live one.
func (f dirFlag) warnOfUnseen(given, live *roster.Bundle) error {
	own, err := f.own(given)
	if warning := f.unseenWarning(own, live); warning != "" {
		fmt.Fprintf(os.Stderr, "Warning: %s.\n", warning)
	}
	return err
}

// unseenWarning is empty unless the live roster has changes that the operator has not seen.
func (f dirFlag) unseenWarning(own, live *roster.Bundle) string {
	own = f.seen().OwnBeside(own, live)
	changes := ops.Unseen(own, live)
	if len(changes) == 0 {
		return ""
	}
	return fmt.Sprintf("roster %d was not published from this folder, and differs from your version %d:%s\n"+
		"If your own officers signed it, run driftwood-ops status --accept %[1]d. If not, the root is stolen: replace it",
		live.Roster.Version, own.Roster.Version, indented(changes))
}

// checkKeepsLines refuses a roster that lacks a kind of line of the one before, as an old signer's does.
func checkKeepsLines(before, next *roster.Bundle) error {
	lost := next.Drops(before)
	if len(lost) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was published, because roster %d drops:%s\nThe network would lose what those lines turn on. A signer that is too old to know them drops them unasked: "+
		"upgrade it, add them to its plan, and sign again. If you mean it, or a burn cannot wait, pass --drop-lines", next.Roster.Version, indented(lost))
}
