# Names differed by their encoding

Found by a tester of files. Fixed. [The decision](../names-in-two-encodings.md) has each place, its fix and its tests. A name in ASCII costs nothing more.
