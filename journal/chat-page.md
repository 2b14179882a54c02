# What the chat page holds

**Problem.** The first page kept its own copy of the mail, patched by events. Unread marks and drafts died with the tab,
old conversations looked empty, and tabs disagreed after a deletion. With six tabs nothing could be sent, because each
held one of the browser's six connections to the server.

**The page holds nothing.** An event only names the conversation that changed, and the page reads again what it shows:
a page of the list and at most 160 messages. Requests share runs, and runs take at most half of the time.

| option | verdict |
| --- | --- |
| Patch a copy from events | Every event needs a rule, and races with the listing before it. That was the old fault. |
| Read again | Chosen. A received message shows in 59 ms with 100,000 stored. A flood of 3,000 leaves opening at 86 ms. |
| A framework | It needs a build step or a vendored copy. A keyed `arrange` of 20 lines does what was needed. |

**One stream for all tabs.** The tab that holds a Web Lock reads the events, and passes a digest on by `BroadcastChannel`.
The lock passes on when that tab closes. A WebSocket would also have escaped the limit, at the price of a second form of
the event stream. Only the lock was built.

**Going forwards.** The store lists a conversation only from the newest. To open at the first unread message, the page
tries spans of orders, four times wider while they are sparse. Opening 60,000 unread messages takes under 200 ms.

**The worst time** was the search for a person among 40,000: 1,207 ms, and it held the search of texts at 1,320 ms, since
both run on the device's loop. It loaded every contact's card before it looked at the name. Matching first gave 145 ms and
872 ms in the next run. The machine's load moved all figures by a factor of two or more between runs. The search of texts
is now the slowest step, and still reads all the mail.

**The lock** is in the program, since a page can be reloaded. It does not close the folder: mail and rosters must go on
arriving. So it stops a passer-by, and not someone with the user's shell.

**Wrong guesses, and what the tests found.**

- The timer for disappearing messages was first kept in the browser. The port changes at each start, so a restart would
  have turned it off in silence. It has its own row in the device, because a conversation's row goes with its last message.
- A second message to an unknown name, after the first was cancelled, had no reason until the next look-up.
- A delivered message's attachments were reported as pending, and confirming a key raised no event.
- After a dialog closes, Chromium gives the message field its focus back without a caret, and typing is lost.
- Screenshots of right-to-left pages looked shifted. That was the full-page capture, and not the layout.

**Other processors.** The device's packages passed on 386 and 32-bit ARM at the first try. On emulated arm64,
`TestAListIsSentOnceToEachNameAndCanBeFiltered` hung, which looked like a livelock. It was the test: on a slow machine a
list's look-ups miss their deadline, the unknown name is stored as designed, and the test waits for it to be saved.
Tests that move much mail take 25 to 130 s each under emulation, so CI runs those on 386 alone.

## Details that `docs/devices.md` gave until 5.0.0

- A photo is reduced to 1,600 pixels, or a long one to a width of 720, and loses its metadata, its location included. Choose "File, with its
  metadata" to send the original. A picture of over 32 million pixels is shown only as a file.
- "Voice note", under the plus button, records up to ten minutes at about 2 kB a second. Sounds play in the
  conversation.
- The flag button starts or lists roll calls.
- A notification names the conversation, and never shows the text. It needs an open tab. A roll call always alerts, even while the page is locked.
- The padlock, which needs a passphrase, shuts out every tab while mail goes on arriving. It guards only the
  page: the user's commands still work, and the keys stay in memory until `run` stops. A locked page says only
  whether a roll call or a call for help waits.
- Before a message leaves, the page asks the relays whether its recipient has a new key. If so, and you began it
  before the warning showed, it waits for "Send anyway". So does an unprotected post to a team with such a member.
  If no relay answers in ten seconds, the message is queued for whichever device has the name.
- A draft's files and voice notes are kept only in their tab, which asks before it is closed or reloaded.
- A message that the device refuses, as under an expired roster or to a mistyped name, stays in its conversation as **Not sent**,
  with its files, across restarts. It leaves only when you choose "Try again".
- If a tab can no longer reach `driftwood run`, it hides all mail, shows the messages that the program has not
  confirmed, and warns before it is closed.
- If two tabs change one draft at once, it keeps what both have added. A draft's files and location stay in
  their tab, and any other tab says that they are missing.
- A person is shown by their device's name, with any display name after it. A team's
  details list its managers.
- "Who has it" lists first those whom a post has not reached. A post gets a tick only once everyone has it.
- The line under a conversation's name says whether it is protected. Settings has
  bridge links and the camp.
- The page has English, and Arabic, French and Spanish that a model wrote and no speaker has checked. The device's rarer errors
  are still in English.
