//! The flags of sign-in.

use super::groups::GroupRule;
use insitu_query::Micros;
use insitu_query::time::parse_duration;

#[derive(clap::Args)]
#[command(next_help_heading = "Sign-in")]
pub struct SignInArguments {
    /// Sign people in at this OpenID Connect provider. The credential needs `insitu user add --delegate`
    #[arg(long, value_name = "URL", requires = "oidc_client_id")]
    pub oidc_issuer: Option<String>,

    /// This server's client at the provider. Its redirect URI is EXTERNAL_URL/auth/callback
    #[arg(long, value_name = "ID", requires = "oidc_issuer")]
    pub(super) oidc_client_id: Option<String>,

    /// The client's secret, unless it is a public client
    #[arg(
        long,
        value_name = "SECRET",
        env = "INSITU_OIDC_CLIENT_SECRET",
        hide_env_values = true
    )]
    pub(super) oidc_client_secret: Option<String>,

    /// Give the provider's GROUP these access groups, or all with `*`. Repeat the flag for each
    /// [default: each group of the credential, under its own name]
    #[arg(long, value_name = "GROUP=A,B", requires = "oidc_issuer")]
    pub(super) oidc_group: Vec<GroupRule>,

    /// The claim that lists a person's groups. Dots lead into objects
    #[arg(
        long,
        value_name = "CLAIM",
        default_value = "groups",
        requires = "oidc_issuer"
    )]
    pub(super) oidc_groups_claim: String,

    /// The scopes to request besides openid [default: those of profile, email and groups that the provider lists]
    #[arg(
        long,
        value_name = "A,B",
        value_delimiter = ',',
        requires = "oidc_issuer"
    )]
    pub(super) oidc_scope: Vec<String>,

    /// Also accept the ID tokens that the provider has issued to this client, such as Grafana, in the header X-ID-Token
    #[arg(long, value_name = "ID", requires = "oidc_issuer")]
    pub(super) oidc_audience: Vec<String>,

    /// After this long, the provider is asked again for a person and their groups
    #[arg(long, value_name = "D", default_value = "15m", value_parser = parse_lifetime, requires = "oidc_issuer")]
    pub(super) oidc_session_lifetime: Micros,
}

fn parse_lifetime(text: &str) -> Result<Micros, String> {
    let lifetime = parse_duration(text).map_err(|error| error.to_string())?;
    (lifetime >= insitu_query::time::SECOND)
        .then_some(lifetime)
        .ok_or_else(|| "expected at least 1s".into())
}
