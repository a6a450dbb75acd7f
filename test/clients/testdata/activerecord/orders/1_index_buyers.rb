class IndexBuyers < ActiveRecord::Migration[6.1]
  disable_ddl_transaction!

  def change
    add_index :orders, :buyer, name: "orders_by_buyer", algorithm: :concurrently
  end
end
