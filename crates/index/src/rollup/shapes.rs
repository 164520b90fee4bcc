//! What each shape of a dictionary adds to a rollup.

use super::format::CellService;
use super::slots::ShapeKeys;
use crate::decimal::Decimal;
use crate::dictionary::{Dictionary, FieldKey, Kind, Template};
use foldhash::HashMap;
use insitu_formats::Level;
use insitu_model::aggregate::AggregateSpec;
use insitu_query::number::Number;
use std::ops::Range;

/// Further numeric fields get no sketches.
const MAX_NUMERIC_FIELD_COUNT: usize = 128;
/// Further services are [`CellService::Unknown`].
const MAX_SERVICE_COUNT: usize = 256;

#[derive(Clone, Copy)]
pub enum Summand {
    /// The position among the row's numbers.
    Column(u32),
    /// [`Decimal::NONE`] if only the log has the value.
    Constant(Decimal),
}

enum ServiceSource {
    Constant(CellService),
    /// The position among the row's numbers, and the template of the choices.
    Choice(u32, u32),
}

pub struct RollupShape {
    service: ServiceSource,
    pub level: Option<Level>,
    pub has_anonymous_fields: bool,
    /// In [`RollupShapes::summands`].
    pub summands: Range<usize>,
}

#[derive(Default)]
pub struct RollupShapes {
    /// By shape.
    pub shapes: Vec<RollupShape>,
    /// Each with the index of its numeric field.
    pub summands: Vec<(u32, Summand)>,
    /// Every name, with its index if it is that of a numeric field.
    pub names: Vec<(Box<[u8]>, Option<u32>)>,
    /// By numeric field.
    pub duration_units: Vec<f64>,
    pub services: Vec<Box<[u8]>>,
    /// By template: the service of its text, or that of each choice.
    template_services: HashMap<u32, Vec<CellService>>,
}

/// What a template means for the sketches.
#[derive(Clone, Copy)]
struct TemplateField {
    /// Equal for the names that one name in a query can stand for.
    spelling_class: usize,
    numeric_field: Option<u32>,
}

/// Whether a row with `template` has one value under its name, unless its shape has another spelling too.
fn is_scalar(template: &Template) -> bool {
    template.field.occurrence == 0 && template.field.targets & FieldKey::IN_ARRAY == 0
}

/// Whether an aggregate sums nothing for `text`, such as `null` or `-`.
fn has_no_number(text: &[u8]) -> bool {
    let is_plain = |byte: &u8| byte.is_ascii_alphabetic() || b"-/_".contains(byte);
    text.iter().all(is_plain) && Number::parse(text).is_none()
}

impl RollupShapes {
    pub fn new(dictionary: &Dictionary) -> RollupShapes {
        let mut shapes = RollupShapes::default();
        shapes.list_services(dictionary);
        let (fields, class_count) = shapes.list_fields(dictionary);
        let mut class_counts = vec![0u32; class_count];
        for shape in &dictionary.shapes {
            let ids = || shape.templates.iter().map(|&id| id as usize);
            let list_fields = || ids().filter_map(|id| Some((id, fields[id]?)));
            let find_position = |id: usize| {
                let position = (shape.number_templates.iter()).position(|&it| it as usize == id);
                position.map(|position| position as u32)
            };
            let start = shapes.summands.len();
            list_fields().for_each(|(_, field)| class_counts[field.spelling_class] += 1);
            for (id, field) in list_fields() {
                let (template, Some(index)) = (&dictionary.templates[id], field.numeric_field)
                else {
                    continue;
                };
                let summand = match template.kind {
                    _ if class_counts[field.spelling_class] > 1 || !is_scalar(template) => None,
                    Kind::Number => find_position(id).map(Summand::Column),
                    Kind::Exact if has_no_number(&template.text) => continue,
                    Kind::Exact => Decimal::parse(&template.text).map(Summand::Constant),
                    _ => None,
                };
                let summand = summand.unwrap_or(Summand::Constant(Decimal::NONE));
                shapes.summands.push((index, summand));
            }
            list_fields().for_each(|(_, field)| class_counts[field.spelling_class] = 0);

            let has_target =
                |id: usize, target| dictionary.templates[id].field.targets & target != 0;
            let mut service_ids = ids().filter(|&id| has_target(id, FieldKey::SERVICE));
            let service = match (service_ids.next(), service_ids.next()) {
                (None, _) => ServiceSource::Constant(CellService::Absent),
                (Some(id), None) if let Some(list) = shapes.template_services.get(&(id as u32)) => {
                    match find_position(id) {
                        Some(position) => ServiceSource::Choice(position, id as u32),
                        None => ServiceSource::Constant(list[0]),
                    }
                }
                _ => ServiceSource::Constant(CellService::Unknown),
            };
            shapes.shapes.push(RollupShape {
                service,
                level: shape.attributes.level,
                has_anonymous_fields: ids().any(|id| has_target(id, FieldKey::ANONYMOUS)),
                summands: start..shapes.summands.len(),
            });
        }
        shapes
    }

    fn list_services(&mut self, dictionary: &Dictionary) {
        for (id, template) in (0..).zip(&dictionary.templates) {
            if template.field.targets & FieldKey::SERVICE == 0 || !is_scalar(template) {
                continue;
            }
            let services = match template.kind {
                Kind::Exact => vec![self.add_service(&template.text)],
                Kind::Choice => Vec::from_iter(
                    dictionary
                        .list_choices(id)
                        .map(|name| self.add_service(name)),
                ),
                _ => Vec::new(),
            };
            if !services.is_empty() {
                self.template_services.insert(id, services);
            }
        }
    }

    fn add_service(&mut self, name: &[u8]) -> CellService {
        let index = self.services.iter().position(|known| **known == *name);
        if index.is_none() && self.services.len() >= MAX_SERVICE_COUNT {
            return CellService::Unknown;
        }
        CellService::Listed(index.unwrap_or_else(|| {
            self.services.push(name.into());
            self.services.len() - 1
        }) as u32)
    }

    /// By template, and `None` for one without a name. Also returns the number of spelling classes.
    fn list_fields(&mut self, dictionary: &Dictionary) -> (Vec<Option<TemplateField>>, usize) {
        let mut indexes: HashMap<&[u8], usize> = HashMap::default();
        let mut name_indexes = Vec::with_capacity(dictionary.templates.len());
        for template in &dictionary.templates {
            let name = &*template.field.name;
            if template.field.targets & FieldKey::NAMED == 0 {
                name_indexes.push(None);
                continue;
            }
            let index = *indexes.entry(name).or_insert_with(|| {
                self.names.push((name.into(), None));
                self.names.len() - 1
            });
            name_indexes.push(Some(index));
            let numeric_field = &mut self.names[index].1;
            if numeric_field.is_none()
                && self.duration_units.len() < MAX_NUMERIC_FIELD_COUNT
                && !name.is_empty()
                && (template.kind == Kind::Number
                    || template.kind == Kind::Exact && Decimal::parse(&template.text).is_some())
            {
                let spec = AggregateSpec {
                    value: Some(String::from_utf8_lossy(name).into_owned()),
                    ..AggregateSpec::default()
                };
                *numeric_field = Some(self.duration_units.len() as u32);
                self.duration_units.push(spec.get_duration_unit());
            }
        }
        let mut classes: HashMap<Vec<u8>, usize> = HashMap::default();
        let describe_name = |(name, numeric_field): &(Box<[u8]>, Option<u32>)| {
            let letters = name.iter().filter(|byte| !b"@_-.".contains(byte));
            let next_class = classes.len();
            let class = classes.entry(letters.map(u8::to_ascii_lowercase).collect());
            TemplateField {
                spelling_class: *class.or_insert(next_class),
                numeric_field: *numeric_field,
            }
        };
        let fields = Vec::from_iter(self.names.iter().map(describe_name));
        let fields = name_indexes.iter().map(|index| index.map(|it| fields[it]));
        (fields.collect(), classes.len())
    }

    /// `None` if the service of some shape is in a column.
    pub fn list_keys(&self) -> Option<ShapeKeys> {
        let (mut keys, mut known_indexes) = (ShapeKeys::default(), HashMap::default());
        for shape in &self.shapes {
            let ServiceSource::Constant(service) = shape.service else {
                return None;
            };
            let index = known_indexes
                .entry((service, shape.level))
                .or_insert_with(|| {
                    keys.keys.push((service, shape.level));
                    keys.keys.len() as u32 - 1
                });
            keys.indexes.push(*index);
        }
        Some(keys)
    }

    /// `numbers` starts with those of the row.
    #[inline]
    pub fn get_service(&self, shape: &RollupShape, numbers: &[Decimal]) -> CellService {
        match shape.service {
            ServiceSource::Constant(service) => service,
            ServiceSource::Choice(position, template) => *self.template_services[&template]
                .get(numbers[position as usize].to_index())
                .unwrap_or(&CellService::Unknown),
        }
    }
}
