//! Load balancing that can be computed in both directions.
//!
//! For each span of a flow and each second, an affine permutation shuffles the requests, and each replica of
//! the span's pool takes one contiguous range of the shuffled positions.

use crate::catalog::SERVICES;
use crate::random::{mix_hash, scale_to_range, scale_to_signed_unit};
use crate::realistic::SIDECARS;
use crate::{Node, Stream};

const MAX_NODE_GROUP_COUNT: usize = 300;
/// Shares of a pool are fixed-point fractions with this many bits.
const SHARE_BITS: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PoolId {
    Service(usize),
    Canary,
    /// An index into [`SIDECARS`].
    Sidecar(usize),
    /// One of several disjoint sets of nodes, whatever their services.
    NodeGroup(usize),
}

pub fn count_node_groups(node_count: usize) -> usize {
    node_count.min(MAX_NODE_GROUP_COUNT)
}

impl PoolId {
    /// The position in the result of [`build_pools`].
    pub fn get_index(self) -> usize {
        match self {
            PoolId::Service(service) => service,
            PoolId::Canary => SERVICES.len(),
            PoolId::Sidecar(sidecar) => SERVICES.len() + 1 + sidecar,
            PoolId::NodeGroup(group) => SERVICES.len() + 1 + SIDECARS.len() + group,
        }
    }
}

pub struct Pool {
    /// Sorted.
    pub streams: Vec<usize>,
    /// The cumulative shares: one more than `streams`, from 0 to `1 << SHARE_BITS`.
    bounds: Vec<u64>,
}

pub fn build_pools(seed: u64, nodes: &[Node], streams: &[Stream]) -> Vec<Pool> {
    let select = |is_member: &dyn Fn(&Stream) -> bool| {
        Pool::new(
            seed,
            (0..streams.len())
                .filter(|&index| is_member(&streams[index]))
                .collect(),
        )
    };
    let mut pools: Vec<Pool> = SERVICES
        .iter()
        .map(|service| select(&|stream| stream.service == service.name))
        .collect();
    pools.push(select(&|stream| stream.is_canary));
    pools.extend(
        SIDECARS
            .iter()
            .map(|sidecar| select(&|stream| stream.service == sidecar.name)),
    );
    let group_count = count_node_groups(nodes.len());
    pools.extend((0..group_count).map(|group| {
        Pool::new(
            seed,
            nodes[group..]
                .iter()
                .step_by(group_count)
                .map(|node| node.streams[0])
                .collect(),
        )
    }));
    pools
}

impl Pool {
    /// The replicas' weights differ by up to 10% from their mean.
    fn new(seed: u64, mut streams: Vec<usize>) -> Pool {
        streams.sort_unstable();
        let mut total_weight = 0;
        let mut bounds = vec![0];
        for &stream in &streams {
            total_weight +=
                (1_000.0 + 100.0 * scale_to_signed_unit(mix_hash(!seed, stream as u64))) as u64;
            bounds.push(total_weight);
        }
        for bound in &mut bounds[1..] {
            *bound = (*bound << SHARE_BITS) / total_weight;
        }
        Pool { streams, bounds }
    }
}

/// Assigns `request_count` requests to the replicas of one pool.
pub struct Assignment<'a> {
    pool: &'a Pool,
    request_count: u64,
    multiplier: u64,
    inverse: u64,
    increment: u64,
    /// Shifts the range bounds by a fraction of a position, so that a single request can go to any replica.
    phase: u64,
}

impl Assignment<'_> {
    /// `request_count` is from 1 to 2^31.
    pub fn new(pool: &Pool, key: u64, request_count: u32) -> Assignment<'_> {
        let request_count = u64::from(request_count);
        let (multiplier, inverse) = (scale_to_range(mix_hash(key, 0), request_count)..)
            .find_map(|multiplier| Some((multiplier, invert_modulo(multiplier, request_count)?)))
            .expect("1 is invertible");
        let increment = scale_to_range(mix_hash(key, 1), request_count);
        Assignment {
            pool,
            request_count,
            multiplier,
            inverse,
            increment,
            phase: mix_hash(key, 2) >> (64 - SHARE_BITS),
        }
    }

    fn get_position(&self, bound: u64) -> u64 {
        (bound * self.request_count + self.phase) >> SHARE_BITS
    }

    /// The indexes of the requests that go to the pool's `replica`.
    pub fn list_requests(&self, replica: usize) -> impl Iterator<Item = u32> {
        let positions = self.get_position(self.pool.bounds[replica])
            ..self.get_position(self.pool.bounds[replica + 1]);
        positions.map(|position| {
            ((position * self.multiplier + self.increment) % self.request_count) as u32
        })
    }

    pub fn find_stream(&self, request_index: u32) -> usize {
        let shifted = u64::from(request_index) + self.request_count - self.increment;
        let position = shifted * self.inverse % self.request_count;
        self.pool.streams[self
            .pool
            .bounds
            .partition_point(|&bound| self.get_position(bound) <= position)
            - 1]
    }
}

/// The extended Euclidean algorithm. `None` if `value` and `modulus` have a common factor.
fn invert_modulo(value: u64, modulus: u64) -> Option<u64> {
    let (mut remainder, mut next_remainder) = (modulus as i64, value as i64);
    let (mut coefficient, mut next_coefficient) = (0, 1);
    while next_remainder != 0 {
        let quotient = remainder / next_remainder;
        (remainder, next_remainder) = (next_remainder, remainder - quotient * next_remainder);
        (coefficient, next_coefficient) =
            (next_coefficient, coefficient - quotient * next_coefficient);
    }
    (remainder == 1).then(|| coefficient.rem_euclid(modulus as i64) as u64)
}
