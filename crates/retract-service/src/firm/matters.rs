//! Making and reading matters, and changing their members and walls.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use retract_api::{
    self as api, Code, CreateMatter, ListMatters, MatterChange, MatterList, MatterSaved, MatterSummary, Recorded,
    SetMembers, SetWall, Wall, limits,
};
use retract_prose::{name_key, title_key};
use retract_sync::{Deed, Denial, Entry, Fact, GROUP, MatterId, Node, Role, fold_name};

use super::{Writing, find_matter};
use crate::extract::{Body, Caller, Name, Params, Reply, check_name, page_size};
use crate::failure::{Failure, Result};
use crate::{Api, rights, sharing};

type Members = BTreeMap<String, Option<Role>>;

pub fn role_view(role: Role) -> api::Role {
    match role {
        Role::View => api::Role::View,
        Role::Edit => api::Role::Edit,
        Role::Own => api::Role::Own,
    }
}

fn role_of(role: api::Role) -> Role {
    match role {
        api::Role::View => Role::View,
        api::Role::Edit => Role::Edit,
        api::Role::Own => Role::Own,
    }
}

/// The caller's role in a matter, or a refusal in words that fit one.
pub fn require(node: &Node, caller: &Caller, matter: MatterId, deed: Deed) -> Result<Role> {
    node.register().allows_in(caller.principal(), matter, deed).map_err(|denial| match denial {
        Denial::ShutOut => Failure::new(Code::Forbidden, "this matter is closed to you; ask one of its owners"),
        Denial::Agent => Failure::new(Code::Forbidden, "an agent may not change a matter; ask a person"),
        denial => denial.into(),
    })
}

fn tidied(members: impl IntoIterator<Item = (String, Option<api::Role>)>) -> Result<Members> {
    let (names, roles): (Vec<_>, Vec<_>) = members.into_iter().unzip();
    let mut tidy = Members::new();
    for (name, role) in sharing::trimmed("members", names)?.into_iter().zip(roles) {
        let name = match name.strip_prefix(GROUP).map(str::trim) {
            Some("") => return Err(Failure::bad("a group needs a name, as in `group:litigation`")),
            Some(group) => format!("{GROUP}{group}"),
            None => name,
        };
        if tidy.insert(name_key(&name).into(), role.map(role_of)).is_some() {
            return Err(Failure::bad(format!("`members` names {name:?} twice")));
        }
    }
    Ok(tidy)
}

fn members_of(node: &Node, matter: MatterId) -> impl Iterator<Item = (&str, Role)> {
    node.register().matter(matter).into_iter().flat_map(|matter| matter.members())
}

/// Writes a request's members. `first` may refuse, and gives what the entry says before them.
async fn write(
    writing: Writing<'_>,
    matter: MatterId,
    (members, wait): (Members, Option<u64>),
    first: impl Fn(&Node) -> Result<Option<Fact>>,
) -> Result<MatterSaved> {
    let Writing { api, caller, .. } = writing;
    let is_repeat = api.core.peek(|node| Ok::<_, Failure>(writing.is_repeat(node)? || first(node).map(|_| false)?))?;
    let admitted = members.iter().filter(|(name, role)| role.is_some() && !name.starts_with(GROUP));
    let (unknown, slip) = sharing::look_up(api, caller, &Vec::from_iter(admitted.map(|it| it.0.clone()))).await?;
    slip.filter(|_| !is_repeat).map_or(Ok(()), Err)?;
    let facts = |node: &Node| {
        let (first, mut members) = (first(node)?, members);
        // A removal must not miss for a capital letter.
        let removed = members.iter().filter(|(_, role)| role.is_none()).map(|(name, _)| fold_name(name));
        let removed = std::collections::BTreeSet::from_iter(removed);
        for (name, _) in members_of(node, matter).filter(|it| !removed.is_empty() && removed.contains(&fold_name(it.0)))
        {
            members.entry(name.to_owned()).or_default();
        }
        let staying = members_of(node, matter).filter(|(name, _)| !members.contains_key(*name)).map(|(_, role)| role);
        let roles = Vec::from_iter(staying.chain(members.values().flatten().copied()));
        if !roles.contains(&Role::Own) && !caller.is_admin() {
            return Err(Failure::new(Code::Conflict, "this would leave the matter without an owner; name one first"));
        }
        if roles.len() > limits::READERS {
            return Err(Failure::new(Code::TooLarge, format!("a matter may have {} members", limits::READERS)));
        }
        Ok(first
            .into_iter()
            .chain(members.into_iter().map(|(name, role)| Fact::Member { matter, name, role }))
            .collect())
    };
    let (saved, unconfirmed) = writing.write(wait, facts).await?;
    let members = api.core.peek(|node| {
        let shown = members_of(node, matter).filter(|_| require(node, caller, matter, Deed::Read).is_ok());
        shown.map(|(name, role)| (name.to_owned(), role_view(role))).collect()
    });
    Ok(MatterSaved { matter: matter.to_string(), members, unknown, saved, unconfirmed })
}

pub async fn create(api: Api, caller: Caller, Body(request): Body<CreateMatter>) -> Result<Reply<MatterSaved>> {
    rights::require_person(&caller, "make a matter")?;
    caller.require_writer().and_then(|()| caller.require_unlimited())?;
    let (name, client) = (request.name.trim(), request.client.as_deref().unwrap_or_default().trim());
    check_name("name", name).and_then(|()| check_name("client", client))?;
    if name.is_empty() {
        return Err(Failure::bad("a matter needs a `name`"));
    }
    let mut members = tidied(request.members.into_iter().flatten().map(|(name, role)| (name, Some(role))))?;
    members.insert(name_key(caller.author()).into(), Some(Role::Own));
    let writing = Writing::new(&api, &caller, request.key, &("matter", name, client, &members))?;
    let (matter, about) = (writing.id, |_: &Node| Ok(Some(Fact::Matter { name: name.into(), client: client.into() })));
    let made = write(writing, matter, (members, request.wait_ms), about).await?;
    Reply::created(made.saved, made)
}

pub async fn set_members(
    api: Api,
    caller: Caller,
    Name(name): Name,
    Body(request): Body<SetMembers>,
) -> Result<Reply<MatterSaved>> {
    let (matter, members) = (find_matter(&api, &caller, &name).await?, tidied(request.members)?);
    let writing = Writing::new(&api, &caller, request.key, &("members", matter, &members))?;
    let check = |node: &Node| require(node, &caller, matter, Deed::Manage).map(|_| None);
    let changed = write(writing, matter, (members, request.wait_ms), check).await?;
    Reply::written(changed.saved, changed)
}

pub async fn set_wall(
    api: Api,
    caller: Caller,
    Name(name): Name,
    Body(request): Body<SetWall>,
) -> Result<Reply<Recorded>> {
    caller.require_admin()?;
    let SetWall { author, walled, reason, key, wait_ms } = request;
    let (author, reason) = (author.trim(), reason.unwrap_or_default());
    sharing::check_author(author).and_then(|()| check_name("reason", &reason))?;
    if author.starts_with(GROUP) {
        return Err(Failure::bad("a wall names one author, and no group"));
    }
    let matter = find_matter(&api, &caller, &name).await?;
    let writing = Writing::new(&api, &caller, key, &("wall", matter, author, walled, &reason))?;
    let wall = Fact::Wall { matter, author: author.to_owned(), walled, reason };
    writing.write_about(author, wait_ms, |node| require(node, &caller, matter, Deed::Manage).map(|_| wall)).await
}

pub async fn list(api: Api, caller: Caller, Params(query): Params<ListMatters>) -> Result<Reply<MatterList>> {
    let (limit, words) = (page_size(query.limit)?, query.q.unwrap_or_default());
    check_name("q", &words)?;
    let parse = |cursor: &str| cursor.split_once('-').and_then(|(ms, id)| Some((ms.parse().ok()?, id.parse().ok()?)));
    let bad_cursor = || Failure::bad("`cursor` must be the `next` of an earlier page");
    let last: Option<(u64, MatterId)> = query.cursor.map(|it| parse(&it).ok_or_else(bad_cursor)).transpose()?;
    let words = title_key(&words);
    Reply::ok(api.core.peek(|node| {
        let mut found = Vec::new();
        for (id, role) in node.register().matters_of(caller.principal()) {
            let matter = node.register().matter(id).expect("the caller has a role in it");
            let place = (matter.created_ms.unwrap_or(0), id);
            let has = |word| title_key(&matter.name).contains(word) || title_key(&matter.client).contains(word);
            found.extend(
                (last.is_none_or(|last| place < last) && words.split_whitespace().all(has))
                    .then_some((place, matter, role)),
            );
        }
        found.sort_unstable_by_key(|(place, ..)| Reverse(*place));
        let next = (found.len() > limit).then(|| found[limit - 1].0).map(|(ms, id)| format!("{ms}-{id}"));
        let matters = found.into_iter().take(limit).map(|((created_ms, id), matter, role)| MatterSummary {
            matter: id.to_string(),
            name: matter.name.clone(),
            client: matter.client.clone(),
            role: role_view(role),
            created_ms,
        });
        MatterList { matters: matters.collect(), next }
    }))
}

pub async fn read(api: Api, caller: Caller, Name(name): Name) -> Result<Reply<api::Matter>> {
    let id = find_matter(&api, &caller, &name).await?;
    api.core.peek(|node| {
        let (role, register) = (require(node, &caller, id, Deed::Read)?, node.register());
        let matter = register.matter(id).expect("the caller has a role in it");
        let (mut walls, mut history) = (Vec::new(), Vec::new());
        if role == Role::Own {
            walls.extend(matter.walls().filter_map(|(_, entry)| change_view(register.entry(entry)?).wall));
            walls.sort_by_key(|wall| Reverse(wall.time_ms));
            history.extend(register.history(matter, limits::PAGE as usize).into_iter().map(change_view));
        }
        Reply::ok(api::Matter {
            matter: id.to_string(),
            name: matter.name.clone(),
            client: matter.client.clone(),
            role: role_view(role),
            creator: matter.creator.clone(),
            created_ms: matter.created_ms.unwrap_or(0),
            members: matter.members().map(|(name, role)| (name.to_owned(), role_view(role))).collect(),
            walls,
            history,
        })
    })
}

fn change_view(Entry { author: by, time_ms, facts, .. }: Entry) -> MatterChange {
    let mut change =
        MatterChange { by: by.clone(), time_ms, members: BTreeMap::new(), removed: Vec::new(), wall: None };
    for (fact, _) in facts {
        match fact {
            Fact::Member { name, role: Some(role), .. } => _ = change.members.insert(name, role_view(role)),
            Fact::Member { name, role: None, .. } => change.removed.push(name),
            Fact::Wall { author, walled, reason, .. } => {
                change.wall = Some(Wall { author, walled, reason, by: by.clone(), time_ms });
            }
            _ => {}
        }
    }
    change
}
