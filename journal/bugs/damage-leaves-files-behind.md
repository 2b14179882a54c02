# Damage leaves files that nobody can delete (K40)

Open.

**Who found it.** The project's own journal.

**How it shows.** Damage costs a received message its row. Its attachments stay in `mail.bulk`, even once the whole inbox is deleted.

**Cause.** The shelf counts a file's holders, and only the lost row could release it. No fix has been tried.

**Test.** `TestKnownTheFilesOfALostMessageCanBeDeleted`.
