package rows

// The tables of package finder, on a device of the staff directory.
const (
	StaffListTable = 0xd2 // number of a part of the list's file
	SearchesTable  = 0xd3 // address of one who has searched, or name of a dispatcher's device
)
