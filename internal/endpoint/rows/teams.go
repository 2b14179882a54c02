package rows

// TeamNewsTable has the changes to teams that have come, and are not on a list yet, by number. Package teams declares its rows.
const TeamNewsTable = 0xbc
