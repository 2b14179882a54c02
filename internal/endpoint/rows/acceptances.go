package rows

// AcceptanceTable is of package teams, on a manager's device.
const AcceptanceTable = 0xd4 // address of a member, and id of a team that she has accepted
