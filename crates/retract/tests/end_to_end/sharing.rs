//! Changes of access on both sides of a partition, from the command line.

use crate::cluster::{Cluster, SOON, fail, succeed};

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_user_stays_out_after_a_partition_heals() {
    let cluster = Cluster::start(3).await;
    let (added, opened) = (cluster.import("One", "Pay.").await, cluster.import("Two", "Pay.").await);
    let share = |peer, author, doc, rest: &[&str]| cluster.command(peer, author, &[&["share", doc], rest].concat());
    for doc in [added.id(), opened.id()] {
        succeed(&mut share(0, "importer", doc, &["--only", "Eve,Lee"]));
        cluster.agreed(doc, 0..3, SOON).await;
    }
    cluster.cut(true);
    let mut apart = [
        share(0, "importer", added.id(), &["--remove", "Eve"]),
        share(0, "importer", opened.id(), &["--remove", "Eve"]),
        share(1, "Lee", added.id(), &["--add", "Max"]),
        share(1, "Lee", opened.id(), &["--everyone"]),
    ];
    std::thread::scope(|scope| apart.iter_mut().for_each(|command| _ = scope.spawn(|| fail(command, 3))));
    cluster.cut(false);
    let authors = async |doc| cluster.agreed(doc, 0..3, SOON).await.authors.unwrap();
    assert_eq!(authors(added.id()).await, ["Lee", "Max", "importer"]);
    assert_eq!(authors(opened.id()).await, ["Lee", "importer"]);
    for peer in 0..3 {
        fail(&mut cluster.command(peer, "Eve", &["print", added.id()]), 1);
        fail(&mut cluster.command(peer, "Eve", &["print", opened.id()]), 1);
    }
    let history = succeed(&mut share(2, "Max", added.id(), &["--history"]));
    for deed in ["removed Eve", "added Max", "restricted it to Eve, Lee, importer"] {
        assert!(history.contains(deed), "{history}");
    }
    assert!(fail(&mut share(2, "Max", added.id(), &["--remove", "lee"]), 1).contains("is not among"));
    assert!(fail(&mut share(2, "Max", added.id(), &["--remove", "Max"]), 1).contains("cannot remove yourself"));
}
