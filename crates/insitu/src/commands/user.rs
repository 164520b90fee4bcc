//! `insitu user`: issues and revokes the credentials that can query.

use super::operator::Arguments;
use crate::ExitStatus;
use crate::config::Name;
use crate::deployment::Deployment;
use crate::fleet::{announce_change, check_directory, deliver_inventory};
use anyhow::{Context, ensure};
use insitu_query::Micros;
use insitu_query::time::parse_duration;
use insitu_trust::{OPERATOR_USER, format_time, get_current_time};

/// Each request carries the name to every node.
const MAX_USER_NAME_BYTES: usize = 64;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Write a client config with a new credential, for a new or an existing user
    Add {
        name: Name,
        /// How long the credential is valid
        #[arg(long, value_name = "D", default_value = "90d", value_parser = parse_duration)]
        lifetime: Micros,
        /// Limit the user to the sources of these access groups [default: all, or the user's present groups]
        #[arg(long, value_name = "A,B", value_delimiter = ',', value_parser = |name: &str| name.trim().parse::<Name>())]
        groups: Option<Vec<Name>>,
        /// Lift an existing user's limit
        #[arg(long, conflicts_with = "groups")]
        all_groups: bool,
        /// Let `insitu serve` with this credential sign people in, as the users PREFIX:SUBJECT [default: as the user's present one]
        #[arg(long, value_name = "PREFIX")]
        delegate: Option<Name>,
        /// Leave out an existing user's delegation
        #[arg(long, conflicts_with = "delegate")]
        no_delegate: bool,
    },
    /// Revoke all of a user's credentials, and name the nodes that do not enforce that yet
    Revoke {
        #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
        name: String,
        /// Revoke the name even if DIR/users has no such user, as for a person who signs in
        #[arg(long)]
        force: bool,
    },
}

pub async fn run(arguments: Arguments<Action>) -> anyhow::Result<ExitStatus> {
    let mut deployment = Deployment::open(&arguments.dir)?;
    let (Action::Add {
        name: Name(name), ..
    }
    | Action::Revoke { name, .. }) = &arguments.action;
    ensure!(
        name != OPERATOR_USER,
        "the name {OPERATOR_USER:?} is reserved"
    );
    check_directory(&mut deployment).await?;
    match arguments.action {
        Action::Add {
            name: Name(name),
            lifetime,
            groups,
            all_groups,
            delegate,
            no_delegate,
        } => {
            ensure!(
                name.len() <= MAX_USER_NAME_BYTES,
                "a user's name has at most {MAX_USER_NAME_BYTES} bytes"
            );
            let expiry = get_current_time().saturating_add(lifetime);
            let groups = match groups {
                Some(names) => Some(Vec::from_iter(names.into_iter().map(|name| name.0))),
                None if all_groups => None,
                None => deployment.read_user_groups(&name).with_context(|| {
                    format!(
                        "the groups of user {name:?} are unknown, so pass --groups or --all-groups"
                    )
                })?,
            };
            let prefix = match delegate {
                Some(Name(prefix)) => {
                    ensure!(
                        prefix.len() <= MAX_USER_NAME_BYTES && !prefix.contains(':'),
                        "--delegate takes a prefix of at most {MAX_USER_NAME_BYTES} bytes without a colon, such as oidc"
                    );
                    Some(prefix)
                }
                None if no_delegate => None,
                None => deployment.read_user_delegation(&name).with_context(|| {
                    format!("the delegation of user {name:?} is unknown, so pass --delegate or --no-delegate")
                })?,
            };
            if deployment.is_user_narrowed(&name, groups.as_deref(), prefix.is_some()) {
                announce_change(&mut deployment).await?;
            }
            deployment.issue_user_credential(&name, expiry, groups.as_deref(), prefix.clone())?;
            let scope = groups.map(|groups| format!(", in the groups {}", groups.join(", ")));
            println!(
                "user {name:?} can query until {}{}",
                format_time(expiry),
                scope.unwrap_or_default()
            );
            if let Some(prefix) = prefix {
                println!("its server can sign people in, as the users {prefix}:SUBJECT");
            }
            println!(
                "copy {} to the user's ~/.config/insitu",
                deployment.get_user_directory(&name).display()
            );
            Ok(ExitStatus::Complete)
        }
        Action::Revoke { name, force } => {
            let directory = deployment.get_user_directory(&name);
            let path = directory.display();
            // A person's subject may have any character, and names no directory.
            ensure!(
                force || name.parse::<Name>().is_ok() && deployment.has_user(&name)?,
                "{path} does not exist: check the name, or pass --force"
            );
            deployment.revoke_user(name);
            deliver_inventory(&mut deployment, &[]).await
        }
    }
}
