//! Answers that follow from the history, and are asked for again and again.

use std::hash::Hash;
use std::sync::{Mutex, MutexGuard};

use rustc_hash::FxHashMap;

/// It forgets all once it has `MOST`. Only a cache, so a clone starts empty.
#[derive(Debug)]
pub(crate) struct Memo<K, V, const MOST: usize>(Mutex<FxHashMap<K, V>>);

impl<K, V, const MOST: usize> Default for Memo<K, V, MOST> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K, V, const MOST: usize> Clone for Memo<K, V, MOST> {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl<K: Hash + Eq, V: Clone, const MOST: usize> Memo<K, V, MOST> {
    fn all(&self) -> MutexGuard<'_, FxHashMap<K, V>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<V> {
        self.all().get(key).cloned()
    }

    pub fn count(&self) -> usize {
        self.all().len()
    }

    pub fn put(&self, key: K, value: V) -> V {
        let mut all = self.all();
        if all.len() >= MOST {
            all.clear();
        }
        all.insert(key, value.clone());
        value
    }
}

/// A cache that can be lent out. A clone starts empty all the same.
#[derive(Debug, Default)]
pub(crate) struct Lent<T>(pub std::sync::Arc<T>);

impl<T: Default> Clone for Lent<T> {
    fn clone(&self) -> Self {
        Self::default()
    }
}
