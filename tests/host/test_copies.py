from lanternfish.host import give_own_copies


def test_a_copy_has_code_of_its_own_and_does_the_same():
    class Root:
        def add(self, amount):
            return amount + 1

    class Base(Root):
        def add(self, amount=10):
            return 2 * super().add(amount)

    class Leaf(Base):
        pass

    give_own_copies(Leaf, "add")
    assert Leaf.add.__code__ is not Base.add.__code__
    assert (Leaf().add(), Leaf().add(1)) == (22, 4)
