class CreateAccounts < ActiveRecord::Migration[6.1]
  def change
    create_table :accounts do |t|
      t.string :email, null: false, limit: 100, index: { unique: true }
      t.jsonb :settings, null: false, default: { theme: "light" }
      t.json :raw
      t.inet :last_address
      t.cidr :network
      t.string :roles, array: true, default: []
      t.decimal :balance, precision: 10, scale: 2, default: 0
      t.boolean :active, default: true
      t.interval :patience
      t.binary :avatar
      t.timestamps
    end
    create_table :notes, id: :uuid, default: -> { "gen_random_uuid()" } do |t|
      t.references :account, null: false, foreign_key: { on_delete: :cascade }
      t.references :subject, polymorphic: true
      t.text :body
      t.integer :stars, default: 0
      t.date :due
    end
    create_table :tags, id: :serial do |t|
      t.string :name
    end
    create_join_table :accounts, :tags do |t|
      t.index [:account_id, :tag_id], unique: true
    end
  end
end
