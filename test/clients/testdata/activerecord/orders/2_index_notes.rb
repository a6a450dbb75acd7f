# Unlike the first, this runs in a transaction, which also records it.
class IndexNotes < ActiveRecord::Migration[6.1]
  def change
    add_index :orders, :note, name: "orders_by_note"
  end
end
