# "Who has it" and the example dispatcher gave wrong roll calls

| Id | How it showed | Fix | Test |
| --- | --- | --- | --- |
| U3 | People whom a post had not reached came first, each with a green tick and "Saved". | Two groups with counts. Only a recipient who has it, and could read it, gets a tick. So does the post only once everyone has it. | `TestATeam` |
| C7 | Once the delivered copies of a disappearing post had expired, the list lacked them. | The groups count from the post's tally, and say how many names were erased. Keeping the names would keep a record of a message that was meant to disappear. | `TestAPostsCountStaysTrueAsItsCopiesGo` |
| U1 | The example printed each person's first message, even a post to a team, and ended at the last. | It prints all mail, counts only private messages as answers, and listens until it is stopped. It also reads while the alert is going out. | `TestTheDispatchExampleDropsNoMessageAndInventsNoAnswer` |
