# A restored manager gives a newcomer an old list

**Who found it.** An independent test of the clients.

**Promise.** A restored device does not go by its old list until a member has answered, or its user says so (`docs/teams.md`, TEAM-8).

**How it showed.** A manager removed dara, and was restored from before that while the members were off. Her own posts were refused. But `team add` exited with 0 and no
remark, and gave the newcomer the old list as a manager's word. His first post reached dara.

**Cause.** `findToUpdate` in `endpoint/teams/manage.go` refuses an unsure list only for `Replace`, though an addition also sends the whole list.

**Script.** `cases/bug-team-restored-manager-gives-a-newcomer-an-old-list`.

**Fix.** Every change that sends the whole list waits for the present one, as a post does. A removal does not wait.

**Cost.** A restored manager whom no member answers must run `team accept` before she adds anyone.

**Test.** `TestARestoredManagerGivesNobodyHerOldList`.
