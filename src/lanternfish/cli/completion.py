"""The `completion` command, which prints a shell script for Tab completion."""

import click


@click.command()
@click.argument("shell", type=click.Choice(["bash", "zsh", "fish"]))
@click.pass_context
def completion(ctx: click.Context, shell: str) -> None:
    """Print the script for completion with the Tab key.

    For bash, put this in ~/.bashrc:  eval "$(lanternfish completion bash)"
    """
    from click.shell_completion import get_completion_class

    kind = get_completion_class(shell)
    assert kind
    click.echo(kind(ctx.find_root().command, {}, "lanternfish", "_LANTERNFISH_COMPLETE").source())


COMMANDS = (completion,)
