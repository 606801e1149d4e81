//! SCIM requests as identity providers send them.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quayvox_roster::scim::*;
use serde_json::{Value, json};

const ENTERPRISE: &str = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User";
const QUAYVOX: &str = "urn:ietf:params:scim:schemas:extension:quayvox:2.0:User";

fn create_user() -> UserResource {
    let body = json!({
        "UserName": "Anna@port.example",
        "externalId": "A-1",
        "name": { "givenName": "Anna", "familyName": "Bæk", "middleName": "M" },
        "emails": [{ "type": "work", "value": "anna@port.example" }],
        "password": "secret",
        ENTERPRISE: { "employeeNumber": 4711, "manager": { "value": "7" } },
        QUAYVOX: { "site": "North" },
        "badge": "04A2B9C1",
    });
    UserResource::from_body(&body).unwrap()
}

fn patch_user(operations: Value) -> Result<UserResource, InvalidRequest> {
    let mut user = create_user();
    user.apply_patch(&json!({ "Operations": operations })).map(|()| user)
}

#[test]
fn a_badge_reaches_the_planner_but_is_neither_stored_nor_returned() {
    let user = create_user();
    let entry = user.build_entry(&UserResource::default());
    assert_eq!(entry.name, "Anna Bæk");
    let values = [entry.number, entry.site, entry.badge].map(Option::unwrap);
    assert_eq!(values, ["4711", "North", "04A2B9C1"]);
    let document = user.build_document("id", json!({}), &Projection::default());
    for text in [serde_json::to_string(&user).unwrap(), document.to_string()] {
        assert!(text.contains("North") && !text.contains("04A2B9C1") && !text.contains("secret"));
    }
}

#[test]
fn each_form_of_a_patch_gives_the_same_user() {
    let number_path = format!("{ENTERPRISE}:employeeNumber");
    let users = [
        json!([
            { "op": "Replace", "path": "active", "value": "False" },
            { "op": "Add", "path": "name.familyName", "value": "Holm" },
            { "op": "Replace", "path": number_path, "value": "9" },
            { "op": "Replace", "path": "emails[type eq \"work\"].value", "value": "a@port.example" },
        ]),
        json!([{ "op": "replace", "value": { "active": false, "name.familyName": "Holm", number_path: "9" } }]),
        json!([{
            "op": "replace",
            "value": { "active": false, "name": { "familyName": "Holm" }, ENTERPRISE: { "employeeNumber": "9" } },
        }]),
    ];
    for user in users.map(|operations| patch_user(operations).unwrap()) {
        let entry = user.build_entry(&create_user());
        assert_eq!(
            (user.is_active(), &*entry.name, entry.number),
            (false, "Anna Holm", Some("9".into()))
        );
    }
}

#[test]
fn a_removal_clears_the_site_and_the_badge() {
    let user = patch_user(
        json!([{ "op": "remove", "path": QUAYVOX }, { "op": "remove", "path": "badge" }]),
    )
    .unwrap();
    let entry = user.build_entry(&create_user());
    assert_eq!([entry.site, entry.badge].map(Option::unwrap), ["", ""]);
}

#[test]
fn an_invalid_patch_has_the_error_type_of_its_cause() {
    for (operation, expected) in [
        (json!({ "op": "remove", "path": "userName" }), "mutability"),
        (json!({ "op": "remove" }), "noTarget"),
        (json!({ "op": "move", "path": "active", "value": true }), "invalidSyntax"),
        (json!({ "op": "add", "path": "active", "value": "perhaps" }), "invalidValue"),
        (json!({ "op": "add", "path": "name", "value": "Anna" }), "invalidValue"),
        (json!({ "op": "add", "path": "displayName", "value": "x".repeat(257) }), "invalidValue"),
    ] {
        assert_eq!(patch_user(json!([operation])).unwrap_err().scim_type, expected);
    }
}

#[test]
fn a_filter_matches_by_equality_or_is_refused() {
    for (text, expected) in [
        ("userName eq \"anna@PORT.example\"", Some(true)),
        ("externalId EQ \"A-1\" and active eq true", Some(true)),
        ("externalId eq \"a-1\"", Some(false)),
        (&format!("{ENTERPRISE}:employeeNumber eq \"4711\""), Some(true)),
        ("userName eq \"x\" or userName eq \"Anna@port.example\"", None),
        ("userName sw \"A\"", None),
        ("badge eq \"04A2B9C1\"", None),
        ("emails.value eq \"anna@port.example\"", None),
        ("", None),
    ] {
        let actual = Filter::parse(text).ok().map(|filter| filter.matches_user(&create_user()));
        assert_eq!(actual, expected, "{text}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_filter_finds_any_user_name(name in "[a-zø][a-zø \"\\\\]{0,6}( and | eq )?[a-z]") {
        let user = UserResource::from_body(&json!({ "userName": name })).unwrap();
        let filter = Filter::parse(&format!("userName eq {}", json!(name))).unwrap();
        prop_assert!(filter.matches_user(&user) && !filter.matches_user(&create_user()));
    }

    #[test]
    fn a_truncated_filter_is_refused_or_has_fewer_terms(length in 0..40_usize) {
        let text = String::from_iter("userName eq \"å\" and externalId eq \"b\"".chars().take(length));
        let is_complete = ["userName eq \"å\"", "userName eq \"å\" and externalId eq \"b\""].contains(&text.trim());
        prop_assert_eq!(Filter::parse(&text).is_ok(), is_complete);
    }
}
