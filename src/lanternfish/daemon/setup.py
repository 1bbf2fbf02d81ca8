"""The API methods for setting up a daemon: invitations, settings, and the confirmation of its home."""

from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from lanternfish.archive.invitation import Invitation
from lanternfish.client.client import Client
from lanternfish.daemon.catalogues import CatalogueService
from lanternfish.directory import is_same_network
from lanternfish.library import joining, settings
from lanternfish.library.requests import ChangeSettings, JoinByInvitation
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.network_file import reaches_by_ipv4
from lanternfish.system import desktop


class SetupService:
    """Handles the API's requests about invitations and settings.

    A value given at the daemon's start, by a flag or in settings.toml, overrides the stored setting.
    """

    def __init__(
        self, client: Client, catalogues: CatalogueService, folder: Path, folder_is_fixed: bool
    ) -> None:
        self._client = client
        self._catalogues = catalogues
        self._folder = str(folder)
        given = client.override_limits
        fixed = {
            "folder": folder_is_fixed,
            "download_limit": given.download,
            "upload_limit": given.upload,
            "monthly_limit": given.monthly,
        }
        self._fixed = [name for name, value in fixed.items() if value]

    def network_and_settings_summary(self) -> dict[str, Any]:
        """Returns the network and settings fields of the `list` reply, which the web page always needs."""
        network, stored = self._client.network, self._client.choices.current_settings
        return {
            "network": network
            and {"name": stored.federation_name_for_network(network.digest), "testing": network.testing},
            "folder": self._folder if "folder" in self._fixed else stored.folder or self._folder,
            "seed": stored.seed,
            "public": stored.public,
            "language": stored.language,
            "unconfirmed": self._client.is_unconfirmed,
        }

    async def describe_settings(self) -> dict[str, Any]:
        # The desktop's own record decides, because the user or an earlier release may have removed the entry.
        at_login = await self._client.host.await_blocking_job(
            "desktop", partial(desktop.starts_at_login, self._client.library.home.path)
        )
        limits, stored = self._client.limits, self._client.choices.current_settings
        return {
            "folder": self.network_and_settings_summary()["folder"],
            "download_limit": limits.download,
            "upload_limit": limits.upload,
            "monthly_limit": limits.monthly,
            "seed": stored.seed,
            "public": stored.public,
            "at_login": at_login,
            "language": stored.language,
            "fixed": self._fixed,
        }

    async def change_settings(self, request: ChangeSettings) -> dict[str, Any]:
        for name in self._fixed:
            if getattr(request, name) is not msgspec.UNSET:
                raise Refused(
                    f"The {name.replace('_', ' ')} was given when Lanternfish was started: by a flag, in the"
                    " environment or in settings.toml. Change it there."
                )
        await self._client.run_library_transaction(
            partial(settings.apply_settings_change, self._client.library, request)
        )
        return await self.describe_settings()

    async def describe_invitation(self, text: str) -> dict[str, Any]:
        return self._describe(joining.parse_invitation(text))

    async def join_by_invitation(self, request: JoinByInvitation) -> dict[str, Any]:
        client, invitation = self._client, joining.parse_invitation(request.text)
        links = [*map(str, invitation.catalogues)]
        self._catalogues.require_update_capacity(links)
        network = await client.run_library_transaction(
            partial(joining.join_by_invitation, client.library, invitation, client.network)
        )
        if client.network is None:
            client.host.has_ipv4 = reaches_by_ipv4(network)
            client.connect_to_network(network, client.host.now)
        self._catalogues.start_updates(links)
        return self._describe(invitation)

    def _describe(self, invitation: Invitation) -> dict[str, Any]:
        current, followed = self._client.network, self._client.choices.catalogues
        is_same = current and is_same_network(current, invitation.network)
        if self._client.is_connected and not is_same:
            is_same = self._client.user_node.directory_client.consensus.is_of_network(invitation.network)
        return {
            "name": invitation.name,
            "fingerprint": invitation.fingerprint,
            "testing": invitation.network.testing,
            "network": "none" if current is None else "same" if is_same else "other",
            "keeps_other_directories": bool(is_same) and current != invitation.network,
            "catalogues": [
                {"link": str(uri), "signer": uri.fingerprint, "title": title or None}
                | {"followed": str(uri) in followed}
                for uri, title in invitation.catalogues.items()
            ],
        }
