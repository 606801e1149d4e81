//! The indexes of users' names and numbers.

use super::*;

impl Snapshot {
    /// Frees the name and number of user `id`. A last remaining namesake gets the plain name back.
    pub(super) fn release_user_name(&mut self, id: UserId) -> EditResult {
        let user = self.users[&id].clone();
        self.user_ids.remove(&fold_name(&user.name));
        if let Some(number) = &user.number {
            self.number_ids.remove(&fold_number(number));
        }
        if user.shares_name
            && let [other] = self.collect_namesakes(user.get_plain_name())[..]
        {
            return self.set_name_sharing(&other.clone(), false);
        }
        Ok(())
    }

    /// User `id` must be in neither index. An absent or empty `number` means none.
    pub(super) fn assign_user_name(
        &mut self,
        id: UserId,
        plain_name: &str,
        number: Option<&str>,
    ) -> EditResult {
        let plain_name = normalize_name(EntityKind::User, plain_name)?;
        let number =
            number.filter(|number| !number.is_empty()).map(normalize_number).transpose()?;
        self.check_name_and_number(&plain_name, number.as_deref())?;
        let namesakes = self.collect_namesakes(&plain_name);
        let namesake = namesakes.first().map(|user| Arc::clone(user));
        if namesakes.len() >= MAX_NAMESAKE_COUNT {
            return Err(OperationError::TooManyNamesakes(plain_name.to_string()));
        }
        // `plain_name` must not take over the qualified name of another person.
        let is_reference = namesake.is_none() && self.find_user(&plain_name).is_some();
        require_unused_name(is_reference, EntityKind::User, &plain_name)?;
        let qualified_name = number.as_ref().map(|number| qualify_name(&plain_name, number));
        if let Some(number) = &number
            && let Some(owner) = self.number_ids.insert(&fold_number(number), id)
        {
            let (number, user) = (number.to_string(), self.users[&owner].name.to_string());
            return Err(OperationError::DuplicateNumber { number, user });
        }
        if let Some(name) = qualified_name.clone()
            && self.user_ids.get(&fold_name(&name)).is_some()
        {
            return Err(OperationError::DuplicateName { kind: EntityKind::User, name });
        }
        self.edit_user(id).number = number;
        match (namesake, qualified_name) {
            (None, _) => self.index_user_name(id, plain_name, false),
            (Some(other), Some(name)) if other.number.is_some() => {
                if !other.shares_name {
                    self.set_name_sharing(&other, true)?;
                }
                self.index_user_name(id, name.into(), true)
            }
            _ => Err(OperationError::SharedName(plain_name.to_string())),
        }
    }

    /// Commands take a name, a label or a number, so no text may be one user's name and another's number.
    fn check_name_and_number(&self, plain_name: &str, number: Option<&str>) -> EditResult {
        if let Some(owner) = self.find_user_by_number(plain_name) {
            let (name, user) = (plain_name.into(), owner.name.to_string());
            return Err(OperationError::NameIsNumber { name, user });
        }
        let spelling = number.map(fold_number).filter(|number| self.user_ids.may_have_stem(number));
        let Some(mut spelling) = spelling else { return Ok(()) };
        for _ in 0..=MAX_NUMBER_LENGTH {
            if !self.collect_namesakes(&spelling).is_empty() {
                return Err(OperationError::NameIsNumber {
                    name: spelling,
                    user: plain_name.into(),
                });
            }
            spelling.insert(0, '0');
        }
        Ok(())
    }

    fn set_name_sharing(&mut self, user: &User, shares_name: bool) -> EditResult {
        self.user_ids.remove(&fold_name(&user.name));
        let name =
            if shares_name { user.build_reference().into() } else { user.get_plain_name().into() };
        self.index_user_name(user.id, name, shares_name)
    }

    fn index_user_name(&mut self, id: UserId, name: Arc<str>, shares_name: bool) -> EditResult {
        if self.user_ids.insert(&fold_name(&name), id).is_some() {
            let name = name.to_string();
            return Err(OperationError::DuplicateName { kind: EntityKind::User, name });
        }
        self.edit_speakers(id, |speaker| speaker.name = name.clone());
        let user = self.edit_user(id);
        (user.name, user.shares_name) = (name, shares_name);
        Ok(())
    }
}
