package coordinator

// list is a doubly linked list whose nodes are embedded in their items, so that adding and removing
// an item allocates nothing. The zero value is empty.
type list[T any] struct{ first, last *listNode[T] }

type listNode[T any] struct {
	item           *T // Nil while the node is in no list.
	previous, next *listNode[T]
}

func (l *list[T]) isEmpty() bool { return l.first == nil }

func (l *list[T]) pushBack(node *listNode[T], item *T) {
	*node = listNode[T]{item: item, previous: l.last}
	if l.last == nil {
		l.first = node
	} else {
		l.last.next = node
	}
	l.last = node
}

// remove does nothing if node is in no list.
func (l *list[T]) remove(node *listNode[T]) {
	if node.item == nil {
		return
	}
	if node.previous == nil {
		l.first = node.next
	} else {
		node.previous.next = node.next
	}
	if node.next == nil {
		l.last = node.previous
	} else {
		node.next.previous = node.previous
	}
	*node = listNode[T]{}
}

// iterate yields the items in insertion order. yield may remove the current item.
func (l *list[T]) iterate(yield func(*T) bool) {
	for node := l.first; node != nil; {
		next := node.next
		if !yield(node.item) {
			return
		}
		node = next
	}
}
