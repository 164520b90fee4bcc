//! Answers the requests about the roster that a node, a user or the holder of a token may make.

use super::{Context, PHASE_TIMEOUT};
use crate::resources::Resources;
use futures::future::join;
use insitu_protocol::Wire;
use insitu_protocol::registry::{
    PodApplication, RegistryRequest, RegistryResponse, decode_registry_message,
    encode_registry_message,
};
use insitu_protocol::runtime::{JobKind, run_with};
use insitu_transport::Peer;
use insitu_trust::{CertificateChain, Proposal, PublicKey, TrustError, TrustStore, Verifier};
use std::sync::Arc;
use tokio::time::{Instant, sleep, timeout};

pub(crate) async fn serve_registry_request(
    resources: &Arc<Resources>,
    peer: &Peer,
    request: &[u8],
    mut wire: Wire,
) {
    let mut permit = None;
    let response = match (Context::new(resources), decode_registry_message(request)) {
        (
            Some(context),
            Ok(
                request @ (RegistryRequest::Enrol(_)
                | RegistryRequest::EnrolPod(_)
                | RegistryRequest::GetRoster { .. }),
            ),
        ) => {
            let permits = &resources.membership.registry.snapshot_permits;
            permit = timeout(PHASE_TIMEOUT, permits.0.acquire()).await.ok();
            match permit {
                Some(_) => context.answer_peer(peer, request).await,
                None => context.build_unavailable(),
            }
        }
        (Some(context), Ok(request)) => context.answer_peer(peer, request).await,
        _ => RegistryResponse::Refused("the agent does not know this request".into()),
    };
    if let RegistryResponse::Refused(cause) = &response {
        tracing::warn!(target: "audit", ?peer, reason = cause, "refused a registry request");
    }
    let message = encode_registry_message(&response);
    drop(response);
    // A slow receiver does not keep the permit.
    let release_permit = async {
        sleep(PHASE_TIMEOUT).await;
        drop(permit);
    };
    run_with(wire.writer.send(&message), release_permit)
        .await
        .ok();
}

fn issue_certificate(
    store: &TrustStore,
    (name, key, pool): (&str, &PublicKey, &str),
    now: i64,
) -> Result<CertificateChain, TrustError> {
    let inventory = store.get_inventory();
    let lifetime = inventory
        .find_pool(pool)
        .map_or(0, |it| it.certificate_lifetime);
    (store.get_credential()).issue_certificate(name, key, now.saturating_add(lifetime))
}

fn convert_result(result: Result<RegistryResponse, TrustError>) -> RegistryResponse {
    result.unwrap_or_else(|error| RegistryResponse::Refused(error.0))
}

impl Context {
    async fn answer_peer(&self, peer: &Peer, request: RegistryRequest) -> RegistryResponse {
        match (peer, request) {
            (Peer::Node(name), request) => self.answer_node(name, request).await,
            (Peer::Token(_), RegistryRequest::Enrol(proposal)) => {
                self.enrol_applicant(proposal).await
            }
            (Peer::Token(_), RegistryRequest::EnrolPod(pod)) => self.enrol_pod(pod).await,
            (Peer::User(_), RegistryRequest::Submit(proposal)) => {
                self.answer_submission(proposal).await
            }
            (
                Peer::User(user),
                RegistryRequest::GetRoster {
                    signed_request,
                    is_confirmed,
                },
            ) => {
                let response = self.export_roster(is_confirmed).await;
                let verify = |clock_offset| {
                    let now = self.get_median_time(clock_offset);
                    self.get_store().verify_request(&signed_request, now)
                };
                let result = match verify(0) {
                    Err(_) => verify(self.measure_clock_offset().await),
                    result => result,
                };
                match result {
                    Ok(request) if request.user == *user => response,
                    Ok(_) => {
                        RegistryResponse::Refused("the request is signed by another user".into())
                    }
                    Err(error) => RegistryResponse::Refused(error.0),
                }
            }
            _ => RegistryResponse::Refused("only a node's credential allows this request".into()),
        }
    }

    pub(super) async fn answer_node(
        &self,
        node: &str,
        request: RegistryRequest,
    ) -> RegistryResponse {
        match request {
            RegistryRequest::GetRequiredSerial => self.report_required_serial(),
            RegistryRequest::GetUpdate { serial } => self.export_update(serial).await,
            RegistryRequest::Announce {
                serial,
                update,
                targets,
            } => {
                self.accept_announcement(node, serial, update, targets)
                    .await
            }
            RegistryRequest::GetRoster { is_confirmed, .. } => {
                self.export_roster(is_confirmed).await
            }
            RegistryRequest::Submit(proposal) => self.answer_submission(proposal).await,
            RegistryRequest::Enrol(proposal) => self.enrol_applicant(proposal).await,
            RegistryRequest::Renew => self.renew_member(node).await,
            RegistryRequest::GetLogRange if node == self.get_name() => {
                *self.get_state().leave_start.lock() = Some(Instant::now());
                RegistryResponse::LogRange(self.measure_log_range().await.unwrap_or_default())
            }
            RegistryRequest::GetLogRange => {
                RegistryResponse::Refused("only the node itself may ask for its log range".into())
            }
            RegistryRequest::Prepare { serial, ballot } => {
                self.answer_ballot(node, serial, ballot, None).await
            }
            RegistryRequest::Accept {
                serial,
                ballot,
                batch,
            } => self.answer_ballot(node, serial, ballot, Some(batch)).await,
            RegistryRequest::Require { serial } => self.require_roster(node, serial).await,
            RegistryRequest::CheckLevel4Rules => RegistryResponse::Done,
            RegistryRequest::GetTime => RegistryResponse::Time(self.0.runtime.get_time()),
            RegistryRequest::GetBallotState => self.report_ballot_state().await,
            RegistryRequest::EnrolPod(pod) => self.enrol_pod(pod).await,
            RegistryRequest::SubmitPod(pod) => match self.review_application(pod).await {
                Ok(proposal) => self.answer_submission(proposal).await,
                Err(response) => response,
            },
            RegistryRequest::Attest { .. } if !self.get_inventory().is_registrar(node) => {
                RegistryResponse::Refused("only a registrar may ask for an attestation".into())
            }
            RegistryRequest::Attest { claim, token } => self.attest_claim(&claim, &token).await,
        }
    }

    async fn export_roster(&self, is_confirmed: bool) -> RegistryResponse {
        let is_current = !is_confirmed || self.confirm_roster(PHASE_TIMEOUT).await.is_some();
        match is_current && self.get_store().get_roster().is_some() {
            true => self.export_update(0).await,
            false => self.build_unavailable(),
        }
    }

    /// The applicant's agent proposes its join once it runs, so that no query misses it meanwhile.
    async fn enrol_applicant(&self, proposal: Proposal) -> RegistryResponse {
        if !self.is_active() {
            return self.build_unavailable();
        }
        let (serial, clock_offset) = join(
            self.confirm_roster(PHASE_TIMEOUT),
            self.measure_clock_offset(),
        )
        .await;
        let Some(roster) = serial.and(self.get_store().get_roster()) else {
            return self.build_unavailable();
        };
        let now = self.get_median_time(clock_offset);
        let enrol = self.run_job(JobKind::Compute, move |store| {
            let (applicant, pool) = proposal.check_join(&roster, now, &store.get_credential())?;
            let (node, address) = (&applicant.name, &applicant.address);
            tracing::info!(target: "audit", node, address, pool, "issued a certificate for a join token");
            Ok(RegistryResponse::Enrolled {
                chain: issue_certificate(store, (node, &applicant.key, &pool), now)?,
                snapshot: roster.encode_snapshot().into(),
            })
        });
        convert_result(enrol.await)
    }

    async fn enrol_pod(&self, pod: PodApplication) -> RegistryResponse {
        match self.review_application(pod).await {
            Ok(proposal) => self.enrol_applicant(proposal).await,
            Err(response) => response,
        }
    }

    /// The certificate is for the key in the roster, so it is of no use to anybody else.
    async fn renew_member(&self, name: &str) -> RegistryResponse {
        let inventory = self.get_inventory();
        let node = inventory
            .find_node(name)
            .filter(|node| node.retired.is_none());
        let subject =
            node.and_then(|it| Some((name, it.get_key()?, &*it.enrolment.as_ref()?.pool)));
        let Some(subject) = subject.filter(|_| self.is_active()) else {
            return self.build_unavailable();
        };
        let now = self.get_median_time(self.measure_clock_offset().await);
        let chain = issue_certificate(self.get_store(), subject, now);
        convert_result(chain.map(RegistryResponse::Renewed))
    }
}
