package mailbox

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// Tables lists the tables whose rows only MergeRow may copy.
var Tables = []byte{node.LedgerTable, node.AnswerTable, node.SerialTable, node.IndexTable, node.RefusedTable, node.LetterBodyTable, node.AsideTable, node.SummaryTable, node.YoungTable}

// MergeRow adds a row of one store to another store of the same relay. Neither is loaded. The senders' cards must
// be copied first, and then the Tables in their order. The result has every letter and answer that either had. The
// letters that those answers end go when it is loaded.
func MergeRow(into, from host.Store, key, value []byte) {
	if into.Get(mergedRow) == nil {
		into.Put(mergedRow, []byte{1})
	}
	ours := into.Get(key)
	switch table := key[0]; {
	case table == node.IndexTable || table == node.RefusedTable:
		mergeLetter(into, from, key, value)
	case table == node.YoungTable:
		MergeCustody(into, from, importRow(into, value))
	case table == node.LetterBodyTable || table == node.AsideTable || table == node.SummaryTable:
		// These go with the index.
	case ours == nil:
		into.Put(key, value)
	case table == node.AnswerTable:
		k, theirs := readAnswer("", key, ours), readAnswer("", key, value)
		counts := k.Answer == theirs.Answer && k.Counts
		k.join(&theirs)
		k.Counts = k.Counts || counts
		into.Put(key, k.value())
	case table == node.SerialTable:
		var own, theirs wire.Answer
		record.Read(ours, &own)
		record.Read(value, &theirs)
		if theirs.Serial > own.Serial {
			into.Put(key, value)
		}
	case table == node.LedgerTable:
		var own, theirs ledger
		record.Read(ours, &own)
		record.Read(value, &theirs)
		own.refuses, own.count = own.refuses || theirs.refuses, max(own.count, theirs.count)
		record.Put(into, key, &own)
	}
}

var mergedRow = []byte{node.MergedTable}

// finishMerge applies the answers of each of two merged stores to the letters of the other.
func (s *Store) finishMerge() {
	if s.node.Store.Get(mergedRow) == nil {
		return
	}
	s.walk([][]byte{{node.IndexTable}, {node.RefusedTable}}, func(key, value []byte) {
		var row indexRow
		record.Read(value, &row)
		s.applyAnswerTo(PlaceOf(&row.Route, row.entry(key, nil).Ref))
	}, func() { s.node.Store.Delete(mergedRow) })
}

func mergeLetter(into, from host.Store, key, index []byte) {
	bodyKey := inTable(node.LetterBodyTable, key)
	body := from.Get(bodyKey)
	if body == nil {
		return // that store has found damage, which fails the merge or leaves this letter out
	}
	into.Put(key, index)
	into.Put(bodyKey, body)
	markChanged(into, queuePrefix(key[1:]))
	if into.Get(inTable(node.IndexTable, key)) != nil {
		into.Delete(inTable(node.RefusedTable, key)) // a letter is in one queue only
	}
	var row indexRow
	record.Read(index, &row)
	MergeCustody(into, from, Address{row.To, row.ToKey})
}

// MergeCustody follows the merging of a letter or a claim. A mailbox that is set aside is offered to no other relay. That
// mail may not have been handed off yet, so the mailbox stays aside only if it was so in both stores.
func MergeCustody(into, from host.Store, to Address) {
	if from.Get(to.asideKey()) == nil {
		into.Delete(to.asideKey())
	}
}
