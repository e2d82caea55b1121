//! Vectors that grow with a document, and that would leave a third of its memory empty if they doubled.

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

#[cold]
fn grow<T>(items: &mut Vec<T>, more: usize) {
    let step = items.len().min(DOUBLING_BYTES / size_of::<T>()).max(items.len() / 4);
    items.reserve_exact(more.max(step));
}
