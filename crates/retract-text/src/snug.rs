//! Vectors that grow with a document, and that would leave a third of its memory empty if they doubled.

use ecow::EcoVec;

/// Below this, slack costs less than moving does.
const DOUBLING_BYTES: usize = 8_192;

pub(crate) trait Snug<T> {
    fn make_room(&mut self, more: usize);
    fn push_snug(&mut self, item: T);
    /// Makes room for so many loaded items, and for a few more so that the first edits move nothing.
    fn reserve_loaded(&mut self, count: usize);
}

impl<T> Snug<T> for Vec<T> {
    #[inline(always)]
    fn make_room(&mut self, more: usize) {
        if self.capacity() - self.len() < more {
            grow(self, more);
        }
    }

    #[inline(always)]
    fn push_snug(&mut self, item: T) {
        self.make_room(1);
        self.push(item);
    }

    fn reserve_loaded(&mut self, count: usize) {
        self.reserve_exact(count + count / 64);
    }
}

/// For the bulk of a document, which it shares with its copies until one of them changes that part.
impl<T: Copy> Snug<T> for EcoVec<T> {
    #[inline(always)]
    fn make_room(&mut self, more: usize) {
        if self.capacity() - self.len() < more {
            leave_room(self, more.max(step(self)));
        }
    }

    #[inline(always)]
    fn push_snug(&mut self, item: T) {
        self.make_room(1);
        self.push(item);
    }

    fn reserve_loaded(&mut self, count: usize) {
        leave_room(self, count + count / 64);
    }
}

/// Moves the items to a place of their own, with room for just so many more.
#[cold]
pub(crate) fn leave_room<T: Copy>(items: &mut EcoVec<T>, more: usize) {
    let mut moved = EcoVec::with_capacity(items.len() + more);
    moved.extend_from_slice(items);
    *items = moved;
}

#[cold]
fn grow<T>(items: &mut Vec<T>, more: usize) {
    items.reserve_exact(more.max(step(items)));
}

fn step<T>(items: &[T]) -> usize {
    items.len().min(DOUBLING_BYTES / size_of::<T>()).max(items.len() / 4)
}
