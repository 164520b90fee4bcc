//! Maps the provider's groups to access groups.

use std::collections::BTreeSet;
use std::str::FromStr;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct GroupRule {
    provider_group: String,
    /// `None` is all that the server's credential has.
    access_groups: Option<Vec<String>>,
}

impl FromStr for GroupRule {
    type Err = &'static str;

    /// The last `=` separates, since a provider's group may be an LDAP name such as `cn=ops,dc=example`.
    fn from_str(text: &str) -> Result<GroupRule, &'static str> {
        const EXPECTED: &str = "expected GROUP=A,B or GROUP=*";
        let (provider_group, names) = text.rsplit_once('=').ok_or(EXPECTED)?;
        let provider_group = provider_group.trim().to_owned();
        let names = Vec::from_iter(names.split(',').map(|name| name.trim().to_owned()));
        let access_groups = (names != ["*"]).then_some(names);
        let is_invalid = |name: &String| name.is_empty() || name == "*";
        if provider_group.is_empty() || access_groups.iter().flatten().any(is_invalid) {
            return Err(EXPECTED);
        }
        Ok(GroupRule {
            provider_group,
            access_groups,
        })
    }
}

pub(super) struct GroupMap(Vec<GroupRule>);

impl GroupMap {
    /// `server_groups` are those of the server's credential, where `None` is all.
    pub fn new(
        rules: Vec<GroupRule>,
        server_groups: Option<Vec<String>>,
    ) -> Result<GroupMap, String> {
        let Some(server_groups) = server_groups else {
            let message = "the server's credential has all access groups, so sign-in needs --oidc-group GROUP=A,B";
            return (!rules.is_empty())
                .then_some(GroupMap(rules))
                .ok_or_else(|| message.into());
        };
        let mut names = rules
            .iter()
            .flat_map(|rule| rule.access_groups.iter().flatten());
        if let Some(name) = names.find(|name| !server_groups.contains(name)) {
            return Err(format!(
                "--oidc-group names the access group {name:?}, but the server's credential has only {server_groups:?}"
            ));
        }
        let map_to_itself = |name: String| GroupRule {
            provider_group: name.clone(),
            access_groups: Some(vec![name]),
        };
        Ok(GroupMap(match rules.is_empty() {
            true => server_groups.into_iter().map(map_to_itself).collect(),
            false => rules,
        }))
    }

    /// A person can have more `provider_groups` than a cookie holds.
    pub fn retain_mapped(&self, provider_groups: &mut BTreeSet<String>) {
        provider_groups.retain(|name| self.0.iter().any(|rule| rule.provider_group == *name));
    }

    /// The access groups of a member of `provider_groups`, within `server_groups`, which a renewal may have narrowed.
    /// `None` is all.
    pub fn map_groups(
        &self,
        provider_groups: &BTreeSet<String>,
        server_groups: Option<&[String]>,
    ) -> Option<Vec<String>> {
        let mut names = BTreeSet::new();
        for rule in &self.0 {
            if provider_groups.contains(&rule.provider_group) {
                names.extend(rule.access_groups.as_deref().or(server_groups)?);
            }
        }
        names.retain(|name| server_groups.is_none_or(|groups| groups.contains(name)));
        Some(names.into_iter().cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split_names(text: &str) -> Vec<String> {
        text.split_whitespace().map(String::from).collect()
    }

    fn create_map(rules: &str, server_groups: Option<&str>) -> Result<GroupMap, String> {
        let rules = rules.split_whitespace().map(|rule| rule.parse().unwrap());
        GroupMap::new(rules.collect(), server_groups.map(split_names))
    }

    #[test]
    fn person_gets_the_union_of_the_rules_within_the_credential() {
        let map = create_map("dev=a cn=pay,dc=x=a,b sre=*", None).unwrap();
        for (provider_groups, server_groups, expected) in [
            ("dev other", None, Some("a")),
            ("dev cn=pay,dc=x", None, Some("a b")),
            ("dev sre", None, None),
            ("a Dev *", None, Some("")),
            ("sre", Some("b c"), Some("b c")),
            ("dev cn=pay,dc=x", Some("b c"), Some("b")),
        ] {
            let provider_groups = BTreeSet::from_iter(split_names(provider_groups));
            let groups =
                map.map_groups(&provider_groups, server_groups.map(split_names).as_deref());
            assert_eq!(groups, expected.map(split_names));
        }
    }

    #[test]
    fn only_the_groups_of_a_limited_credential_map_to_themselves() {
        let map = create_map("", Some("a b")).unwrap();
        let provider_groups = BTreeSet::from_iter(split_names("b c"));
        assert_eq!(
            map.map_groups(&provider_groups, None),
            Some(split_names("b"))
        );
        assert!(create_map("", None).is_err());
        assert!(create_map("dev=c", Some("a b")).is_err());
        for text in ["dev", "dev=", "=a", "dev=a,", "dev=a,*"] {
            assert!(text.parse::<GroupRule>().is_err(), "{text}");
        }
    }
}
