//! The documents of `/ServiceProviderConfig`, `/ResourceTypes` and `/Schemas`. `base_url` ends
//! with `/scim/v2`.

use quayvox_routing::Topology;
use serde_json::{Value, json};

use super::Attribute;
use super::attributes::{CORE_SCHEMA, ENTERPRISE_SCHEMA, NAME, QUAYVOX_SCHEMA};

/// In users.
pub const MAX_PAGE_SIZE: usize = 1000;

pub fn build_config(base_url: &str) -> Value {
    json!({
        "schemas": ["urn:ietf:params:scim:schemas:core:2.0:ServiceProviderConfig"],
        "patch": { "supported": true },
        "bulk": { "supported": false, "maxOperations": 0, "maxPayloadSize": 0 },
        "filter": { "supported": true, "maxResults": MAX_PAGE_SIZE },
        "changePassword": { "supported": false },
        "sort": { "supported": false },
        "etag": { "supported": false },
        "authenticationSchemes": [{
            "type": "oauthbearertoken",
            "name": "API token",
            "description": "The token of a dispatcher for all sites, or of an admin",
        }],
        "meta": {
            "resourceType": "ServiceProviderConfig",
            "location": format!("{base_url}/ServiceProviderConfig"),
        },
    })
}

pub fn build_resource_types(base_url: &str) -> Vec<Value> {
    let extensions = [ENTERPRISE_SCHEMA, QUAYVOX_SCHEMA];
    vec![json!({
        "schemas": ["urn:ietf:params:scim:schemas:core:2.0:ResourceType"],
        "id": "User",
        "name": "User",
        "endpoint": "/Users",
        "schema": CORE_SCHEMA,
        "schemaExtensions": extensions.map(|schema| json!({ "schema": schema, "required": false })),
        "meta": { "resourceType": "ResourceType", "location": format!("{base_url}/ResourceTypes/User") },
    })]
}

pub fn build_schemas(base_url: &str, topology: &Topology) -> Vec<Value> {
    let describe_members = |parent: Option<&str>| {
        // `externalId` is common to all resources, and so is in no schema.
        let members = Attribute::ALL.into_iter().filter(|attribute| {
            attribute.get_location().0 == parent && *attribute != Attribute::ExternalId
        });
        Vec::from_iter(members.map(|attribute| describe_attribute(attribute, topology)))
    };
    let mut name = describe_optional_text(NAME, "The person's name, if there is no displayName");
    (name["type"], name["subAttributes"]) = ("complex".into(), describe_members(Some(NAME)).into());
    let schemas = [
        (CORE_SCHEMA, "User", [describe_members(None), vec![name]].concat()),
        (ENTERPRISE_SCHEMA, "EnterpriseUser", describe_members(Some(ENTERPRISE_SCHEMA))),
        (QUAYVOX_SCHEMA, "QuayvoxUser", describe_members(Some(QUAYVOX_SCHEMA))),
    ];
    Vec::from_iter(schemas.map(|(id, name, attributes)| {
        json!({
            "schemas": ["urn:ietf:params:scim:schemas:core:2.0:Schema"],
            "id": id,
            "name": name,
            "attributes": attributes,
            "meta": { "resourceType": "Schema", "location": format!("{base_url}/Schemas/{id}") },
        })
    }))
}

fn describe_optional_text(name: &str, description: &str) -> Value {
    json!({
        "name": name,
        "description": description,
        "type": "string",
        "multiValued": false,
        "required": false,
        "caseExact": false,
        "mutability": "readWrite",
        "returned": "default",
        "uniqueness": "none",
    })
}

fn describe_attribute(attribute: Attribute, topology: &Topology) -> Value {
    let description = match attribute {
        Attribute::UserName | Attribute::ExternalId => "Identifies the person at the provider",
        Attribute::DisplayName => "The name that headsets and the console show",
        Attribute::FormattedName => "The full name",
        Attribute::GivenName => "The first name",
        Attribute::FamilyName => "The last name",
        Attribute::Active => "False removes the person, and revokes the person's headsets",
        Attribute::EmployeeNumber => "The employee number",
        Attribute::Site => "The home site",
        Attribute::Badge => "What the badge reader types",
    };
    let mut schema = describe_optional_text(attribute.get_location().1, description);
    match attribute {
        Attribute::UserName => {
            (schema["required"], schema["uniqueness"]) = (true.into(), "server".into())
        }
        Attribute::Active => schema["type"] = "boolean".into(),
        Attribute::Site => {
            schema["canonicalValues"] = topology.sites.values().map(|site| &*site.name).collect()
        }
        Attribute::Badge => {
            (schema["mutability"], schema["returned"]) = ("writeOnly".into(), "never".into())
        }
        _ => {}
    }
    schema
}
