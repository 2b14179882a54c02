package keptacks

func (b *Book) LimitTo(rows uint64) { b.most = rows }
