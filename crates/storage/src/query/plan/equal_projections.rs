//! Finds the shapes whose projected values come from the same templates, so that one of them is projected for all.

use super::decide::{Decider, get_presence};
use super::predicates::is_target;
use foldhash::HashMap;
use insitu_index::dictionary::{FieldKey, Kind};
use insitu_index::shape_sets::TemplateGroup;
use insitu_query::filter::{CANONICAL_FIELDS, Target};

/// What a projection sees of the templates of one group.
#[derive(Clone, Copy)]
enum Visibility {
    Nothing,
    /// The same for all of them, for which this number stands.
    Field(u32),
    Template,
}

/// The distinct projections of a segment's candidate shapes. Empty if a match is only its tuple.
#[derive(Default)]
pub struct Projections {
    /// By shape: the index of its projection. A shape that is no candidate has 0.
    pub indexes: Vec<u32>,
    /// By index: the first shape that has the projection.
    pub first_shapes: Vec<u32>,
}

impl Projections {
    pub fn find(decider: &Decider<'_>) -> Projections {
        let mut projections = Projections::default();
        if decider.predicates.selection.projection.is_empty() {
            return projections;
        }
        let (codes, shapes) = (list_template_codes(decider), decider.get_shapes());
        let attribute_codes = list_attribute_codes(decider);
        projections.indexes = vec![0; shapes.len()];
        let mut known_indexes: HashMap<Box<[u32]>, u32> = HashMap::default();
        let mut key = Vec::new();
        let sees_templates = codes.iter().any(|&code| code != 0);
        for &id in &decider.candidates.shapes {
            let shape = &shapes[id as usize];
            key.resize(key.len().max(shape.templates.len() + 2), 0);
            key[0] = attribute_codes[id as usize];
            let mut length = 1;
            for &template in if sees_templates {
                &shape.templates[..]
            } else {
                &[]
            } {
                key[length] = codes[template as usize];
                length += usize::from(key[length] != 0);
            }
            let known_index = known_indexes.get(&key[..length]).copied();
            projections.indexes[id as usize] = known_index.unwrap_or_else(|| {
                let index = projections.first_shapes.len() as u32;
                known_indexes.insert(key[..length].into(), index);
                projections.first_shapes.push(id);
                index
            });
        }
        projections
    }
}

/// By shape: a number that is equal for the attributes that the projection cannot tell apart.
fn list_attribute_codes(decider: &Decider<'_>) -> Vec<u32> {
    let projection = &decider.predicates.selection.projection;
    let canonical_fields = CANONICAL_FIELDS;
    let is_projected =
        |target: &&Target| projection.has_field_names() || projection.targets.contains(target);
    let targets = canonical_fields.iter().map(|(_, target)| target);
    let targets = Vec::from_iter(targets.filter(is_projected));
    let has_level = projection.facts.is_some() || targets.contains(&&Target::Level);
    let mut codes = vec![0; decider.get_shapes().len()];
    for group in &decider.table.sets.attribute_groups {
        let level = group.attributes.level.filter(|_| has_level);
        let add_presence = |code: u32, target: &&Target| {
            let presence = get_presence(target, group.attributes);
            code << 2 | presence.map_or(2, u32::from)
        };
        let code = (targets.iter()).fold(level.map_or(0, |level| level as u32 + 1), add_presence);
        group.shapes.ones().for_each(|shape| codes[shape] = code);
    }
    codes
}

/// By template: a number that is equal for those that the projection cannot tell apart, and 0 if it sees nothing of it.
fn list_template_codes(decider: &Decider<'_>) -> Vec<u32> {
    let projection = &decider.predicates.selection.projection;
    let (templates, sets) = (&decider.table.dictionary.templates, &decider.table.sets);
    let mut field_codes: HashMap<&FieldKey, u32> = HashMap::default();
    let get_visibility = |group: &TemplateGroup| {
        let template = &templates[group.template as usize];
        let field = &*template.field;
        let is_projected = field.targets & FieldKey::ANONYMOUS != 0
            || (projection.targets.iter()).any(|target| is_target(target, field));
        if is_projected && (template.kind == Kind::Exact || template.kind.has_column_values()) {
            Visibility::Template
        } else if is_projected || projection.has_field_names() {
            let next_code = (templates.len() + field_codes.len() + 1) as u32;
            Visibility::Field(*field_codes.entry(field).or_insert(next_code))
        } else {
            Visibility::Nothing
        }
    };
    let visibilities = Vec::from_iter(sets.template_groups.iter().map(get_visibility));
    let get_code = |(code, &group): (u32, &u32)| match visibilities[group as usize] {
        Visibility::Nothing => 0,
        Visibility::Field(code) => code,
        Visibility::Template => code,
    };
    (1..).zip(&sets.group_indexes).map(get_code).collect()
}
