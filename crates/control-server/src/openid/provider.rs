//! The protocol with the provider: the authorization code flow with PKCE, and the refresh grant.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use jiff::Timestamp;
use openidconnect::core::*;
use openidconnect::*;
use quayvox_node::config::OpenIdSection;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::groups::validate_groups;
use super::http_client::{HttpClient, TransportError};
use crate::outbound_http::require_encryption;

/// How far the provider's clock may be behind the cluster's, beyond an ID token's lifetime.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(300);
/// Leaves time for one failed check within the 5 minutes in which access must end.
const MAX_CHECK_INTERVAL_S: u64 = 120;
/// The token endpoint's errors that concern the person. Others concern the client or the provider.
const DENIAL_CODES: [&str; 4] =
    ["invalid_grant", "access_denied", "interaction_required", "login_required"];

#[derive(Clone, Debug, Deserialize, Serialize)]
struct OtherClaims {
    #[serde(flatten)]
    values: BTreeMap<String, Value>,
}

impl AdditionalClaims for OtherClaims {}

type Tokens = StandardTokenResponse<
    IdTokenFields<
        OtherClaims,
        EmptyExtraTokenFields,
        CoreGenderClaim,
        CoreJweContentEncryptionAlgorithm,
        CoreJwsSigningAlgorithm,
    >,
    CoreTokenType,
>;
type TokenError = StandardErrorResponse<CoreErrorResponseType>;
type ProviderClient = Client<
    OtherClaims,
    CoreAuthDisplay,
    CoreGenderClaim,
    CoreJweContentEncryptionAlgorithm,
    CoreJsonWebKey,
    CoreAuthPrompt,
    TokenError,
    Tokens,
    CoreTokenIntrospectionResponse,
    CoreRevocableToken,
    CoreRevocationErrorResponse,
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;

/// No message contains a code, a token or the client secret.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ProviderError {
    /// The provider has refused this person, code or refresh token.
    #[error("{0}")]
    Denied(String),
    /// An outage or a wrong configuration, which says nothing about the person.
    #[error("{0}")]
    Failed(String),
}

impl From<anyhow::Error> for ProviderError {
    fn from(error: anyhow::Error) -> Self {
        Self::Failed(format!("{error:#}"))
    }
}

/// What one sign-in needs after the redirect. The browser keeps it, encrypted.
#[derive(Deserialize, Serialize)]
pub struct AuthorizationFlow {
    pub state: String,
    pub expires_at: Timestamp,
    nonce: Nonce,
    pkce_verifier: String,
    redirect_uri: RedirectUrl,
}

/// What is needed to ask the provider about a person again.
#[derive(Clone, PartialEq, Deserialize, Serialize)]
pub struct Grant {
    pub subject: String,
    refresh_token: String,
    /// The provider has replaced a refresh token, so each one may be valid only once.
    pub is_rotating: bool,
    has_groups_in_id_token: bool,
}

pub struct Person {
    pub name: String,
    pub groups: Vec<String>,
    pub grant: Grant,
}

pub struct Provider {
    pub config: OpenIdSection,
    issuer: IssuerUrl,
    client_secret: ClientSecret,
    http: HttpClient,
    /// The end and the result of the last discovery.
    discovery: tokio::sync::Mutex<Option<(Instant, Result<ProviderClient, ProviderError>)>>,
}

impl Provider {
    /// Contacts nobody, so that a node starts during an outage of the provider.
    pub fn new(config: &OpenIdSection) -> anyhow::Result<Self> {
        let issuer = IssuerUrl::new(config.issuer.clone())
            .with_context(|| format!("issuer must be a URL, got {:?}", config.issuer))?;
        require_encryption(issuer.url())?;
        validate_groups(&config.groups)?;
        let interval_s = config.check_interval_s;
        ensure!(
            (1..=MAX_CHECK_INTERVAL_S).contains(&interval_s),
            "check_interval_s must be in 1..={MAX_CHECK_INTERVAL_S}, got {interval_s}"
        );
        let path = &config.client_secret_file;
        let secret = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read client_secret_file {}", path.display()))?;
        ensure!(!secret.trim().is_empty(), "client_secret_file {} is empty", path.display());
        Ok(Self {
            http: HttpClient::new(issuer.url(), config.ca_certificate.as_deref())?,
            client_secret: ClientSecret::new(secret.trim().into()),
            config: config.clone(),
            issuer,
            discovery: Default::default(),
        })
    }

    /// Fetches the endpoints and keys; concurrent callers share one fetch. Each exchange starts with
    /// it, so a rotated key is known, and no single-use token is sent to a provider that hangs.
    async fn discover_client(&self) -> Result<ProviderClient, ProviderError> {
        let start = Instant::now();
        let mut discovery = self.discovery.lock().await;
        if let Some((_, result)) = discovery.as_ref().filter(|(end, _)| *end > start) {
            return result.clone();
        }
        let result = self.fetch_client().await.map_err(ProviderError::from);
        *discovery = Some((Instant::now(), result.clone()));
        result
    }

    /// Fails if the provider does not answer.
    pub async fn probe_endpoints(&self) -> Result<(), ProviderError> {
        self.discover_client().await.map(drop)
    }

    async fn fetch_client(&self) -> anyhow::Result<ProviderClient> {
        let metadata =
            CoreProviderMetadata::discover_async(self.issuer.clone(), &self.http).await?;
        require_encryption(metadata.authorization_endpoint().url())?;
        let auth_type = match metadata.token_endpoint_auth_methods_supported() {
            Some(methods) if !methods.contains(&CoreClientAuthMethod::ClientSecretBasic) => {
                AuthType::RequestBody
            }
            _ => AuthType::BasicAuth,
        };
        let (id, secret) =
            (ClientId::new(self.config.client_id.clone()), self.client_secret.clone());
        Ok(Client::from_provider_metadata(metadata, id, Some(secret)).set_auth_type(auth_type))
    }

    /// Returns the URL to which the browser goes.
    pub async fn start_flow(
        &self,
        redirect_uri: RedirectUrl,
        expires_at: Timestamp,
    ) -> Result<(String, AuthorizationFlow), ProviderError> {
        let client = self.discover_client().await?.set_redirect_uri(redirect_uri.clone());
        let (challenge, verifier) = PkceCodeChallenge::new_random_sha256();
        let flow = CoreAuthenticationFlow::AuthorizationCode;
        let scopes = self.config.scopes.iter().filter(|scope| *scope != "openid");
        let prompts = self.config.prompt.split_whitespace();
        let request = client
            .authorize_url(flow, CsrfToken::new_random, Nonce::new_random)
            .add_scopes(scopes.cloned().map(Scope::new))
            .set_pkce_challenge(challenge);
        let (url, state, nonce) = prompts
            .fold(request, |request, name| {
                request.add_prompt(CoreAuthPrompt::Extension(name.into()))
            })
            .url();
        let (state, pkce_verifier) = (state.into_secret(), verifier.into_secret());
        Ok((
            url.into(),
            AuthorizationFlow { state, expires_at, nonce, pkce_verifier, redirect_uri },
        ))
    }

    /// Redeems `code`. `now` is the cluster's time.
    pub async fn finish_flow(
        &self,
        flow: AuthorizationFlow,
        code: String,
        now: Timestamp,
    ) -> Result<Person, ProviderError> {
        let client = self.discover_client().await?.set_redirect_uri(flow.redirect_uri);
        let request = client.exchange_code(AuthorizationCode::new(code)).map_err(to_failure)?;
        let request = request.set_pkce_verifier(PkceCodeVerifier::new(flow.pkce_verifier));
        let tokens = request.request_async(&self.http).await.map_err(classify_error)?;
        let earliest_time = SystemTime::from(now) - MAX_CLOCK_SKEW;
        let verifier = client.id_token_verifier().set_time_fn(|| earliest_time.into());
        let id_token = tokens.extra_fields().id_token().context("the response has no ID token")?;
        let claims = id_token.claims(&verifier, &flow.nonce).map_err(|error| match error {
            ClaimsVerificationError::Expired(_) => ProviderError::Failed(format!(
                "its ID token had already expired at the cluster's time, {now:.0}; check both clocks"
            )),
            error => to_failure(error),
        })?;
        let refresh_token = tokens.refresh_token().context(
            "it issued no refresh token, so a disabled person would keep access; allow the \
             refresh_token grant and the scope offline_access for this client",
        )?;
        let subject = claims.subject();
        let mut groups = self.read_groups(claims.additional_claims());
        let has_groups_in_id_token = groups.is_some();
        let mut name = choose_name(claims.preferred_username(), claims.email());
        if groups.is_none() || name.is_none() {
            let user = self.fetch_user_info(&client, &tokens, subject).await?;
            groups = groups.or(self.read_groups(user.additional_claims()));
            name = name.or(choose_name(user.preferred_username(), user.email()));
        }
        let grant = Grant {
            subject: subject.to_string(),
            refresh_token: refresh_token.secret().clone(),
            is_rotating: false,
            has_groups_in_id_token,
        };
        let name = name.unwrap_or_else(|| subject.to_string());
        Ok(Person { name, groups: groups.unwrap_or_default(), grant })
    }

    /// Returns the person's current groups, or `None` if the provider does not repeat them. `grant`
    /// gets a new refresh token even if a later step fails.
    pub async fn refresh_grant(
        &self,
        grant: &mut Grant,
    ) -> Result<Option<Vec<String>>, ProviderError> {
        let client = self.discover_client().await?;
        let refresh_token = RefreshToken::new(grant.refresh_token.clone());
        let request = client.exchange_refresh_token(&refresh_token).map_err(to_failure)?;
        let tokens = request.request_async(&self.http).await.map_err(classify_error)?;
        if let Some(new) = tokens.refresh_token().filter(|new| *new.secret() != grant.refresh_token)
        {
            (grant.refresh_token, grant.is_rotating) = (new.secret().clone(), true);
        }
        let subject = SubjectIdentifier::new(grant.subject.clone());
        let id_token = tokens.extra_fields().id_token().filter(|_| grant.has_groups_in_id_token);
        let Some(id_token) = id_token else {
            let user = self.fetch_user_info(&client, &tokens, &subject).await?;
            let groups = self.read_groups(user.additional_claims());
            // Some providers never put groups there; others omit an empty list.
            return Ok(groups.or((!grant.has_groups_in_id_token).then(Vec::new)));
        };
        // The token answers this very request, so a wrong clock must not hide a change of groups.
        let verifier = client.id_token_verifier().set_time_fn(|| SystemTime::UNIX_EPOCH.into());
        let claims = id_token.claims(&verifier, |_: Option<&Nonce>| Ok(())).map_err(to_failure)?;
        if *claims.subject() != subject {
            return Err(ProviderError::Denied("its ID token names another person".into()));
        }
        Ok(Some(self.read_groups(claims.additional_claims()).unwrap_or_default()))
    }

    async fn fetch_user_info(
        &self,
        client: &ProviderClient,
        tokens: &Tokens,
        subject: &SubjectIdentifier,
    ) -> Result<UserInfoClaims<OtherClaims, CoreGenderClaim>, ProviderError> {
        let request = client.user_info(tokens.access_token().clone(), Some(subject.clone()));
        request.map_err(to_failure)?.request_async(&self.http).await.map_err(to_failure)
    }

    /// Some providers send a single group as a string.
    fn read_groups(&self, claims: &OtherClaims) -> Option<Vec<String>> {
        let groups = match claims.values.get(&self.config.groups_claim)? {
            Value::Array(groups) => groups,
            group => std::slice::from_ref(group),
        };
        Some(groups.iter().filter_map(Value::as_str).map(String::from).collect())
    }
}

fn choose_name(username: Option<&EndUserUsername>, email: Option<&EndUserEmail>) -> Option<String> {
    let names = [username.map(|name| name.trim()), email.map(|email| email.trim())];
    names.into_iter().flatten().find(|name| !name.is_empty()).map(String::from)
}

fn to_failure(error: impl std::error::Error + Send + Sync + 'static) -> ProviderError {
    anyhow::Error::new(error).into()
}

/// Omits the provider's description and a parser's message, either of which may quote a token.
fn classify_error(error: RequestTokenError<TransportError, TokenError>) -> ProviderError {
    match error {
        RequestTokenError::ServerResponse(response) => {
            let code = response.error().as_ref();
            let message = format!("its token endpoint answered {code:?}");
            match DENIAL_CODES.contains(&code) {
                true => ProviderError::Denied(message),
                false => ProviderError::Failed(message),
            }
        }
        RequestTokenError::Parse(error, _) => ProviderError::Failed(format!(
            "the response of its token endpoint is malformed at `{}`",
            error.path()
        )),
        error => to_failure(error),
    }
}
