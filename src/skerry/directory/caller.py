"""The user behind a request."""

from dataclasses import dataclass

from skerry.directory.claims import Claims
from skerry.models.directory import ROLES, Role
from skerry.runtime.errors import Forbidden


def implied_roles(role: Role | None) -> tuple[Role, ...]:
    return () if role is None else ROLES[ROLES.index(role) :]


def strongest(roles: tuple[Role, ...]) -> Role:
    return min(roles, key=ROLES.index)


@dataclass(frozen=True, slots=True, repr=False)
class Caller:
    token: str
    user_id: str
    project_id: str
    """Empty for an unscoped token, which has no roles either."""
    roles: tuple[Role, ...]
    """Implied ones included: an admin is a member, and a member is a reader."""
    is_admin: bool
    claims: Claims

    @classmethod
    def of(cls, token: str, claims: Claims) -> "Caller":
        roles = implied_roles(claims.role)
        user_id = claims.of_caller.user_id
        return cls(token, user_id, claims.project_id or "", roles, "admin" in roles, claims)

    def has(self, role: Role, project_id: str) -> bool:
        """Whether it may act in that project with that role. An admin may, in any project."""
        return self.is_admin or (project_id == self.project_id and role in self.roles)

    def require(self, role: Role, project_id: str | None = None) -> None:
        """Raise Forbidden unless it has the role in that project (by default, in its own)."""
        if not self.has(role, self.project_id if project_id is None else project_id):
            where = "" if role == "admin" else " in the project"
            raise Forbidden(f"This needs the {role} role{where}. Nothing was done.")

    def require_user(self, user_id: str) -> None:
        if user_id != self.user_id and not self.is_admin:
            raise Forbidden("Only an admin may do this for another user. Nothing was done.")

    def __repr__(self) -> str:
        return f"Caller(user_id={self.user_id!r}, project_id={self.project_id!r}, {self.roles})"
